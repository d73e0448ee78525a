# K1223: `F_SETLKW` missed a deadlock that formed during its wait

**Found by** an independent test of the clients (model-run).

**Symptom.** Three processes held a shared lock, two asked for the exclusive one, and the third unlocked. Both waited without end, where Linux gives one of them `EDEADLK`.

**Cause.** The mount searched for a cycle only when a wait began, and only through the first conflicting holder.

**Fix.** It searches again after every change of the mount's locks.

**Failed attempt (K1302).** The first fix searched only if that holder had changed. An independent test (model-run) still hung eight processes with random locks: a holder can change and change back before the waiter runs.

**Cost.** One search for each waiter at each change. See the last paragraph.

**Test.** `test_deadlock_is_missed_after_third_holder_unlocks` fails without the fix, and `test_random_lock_order.py` with the first.

**A later test.** In an independent test of the fixes (model-run), 210,896 rounds of ordered locks gave no false `EDEADLK` with the first fix, and its random locks pass with the second, which made 111,425 rounds in 10 s with 200 waiters for one lock, against 210,347 before both (one run each).
