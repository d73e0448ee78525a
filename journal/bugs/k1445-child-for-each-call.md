# K1445: each call in a moved directory forked a promoted mount

**Found by** an independent test of the fixes (model-run). It was a regression of [K1345's fix](k1345-k1346-earlier-parent.md), and no release had it.

**Symptom.** A moved directory's earlier parent was busy across a promotion, and 300 threads repeated `fstat` of that directory. The mount had 301 child processes, and an `O_DSYNC` write to another file took 0.75 to 2.14 s.

**Cause.** `IsMoveBlocked` forked on the loop thread for each request.

**Fix.** Each directory has one check at a time, through a `CoalescedCall`. A request still gets the result of a check that started after it arrived.

**Cost.** A request can wait for two checks, each of which takes about 1 s if its child is blocked. The mount keeps an empty `CoalescedCall` for each directory that it has checked.

**Test.** `test_each_call_forks_for_move_check` fails without the fix. It bounds the number of children, because a bound on the write's time would depend on the machine's load.
