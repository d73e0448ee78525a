# K1223: `F_SETLKW` missed a deadlock that formed during its wait

**Found by** an independent test of the clients (model-run).

**Symptom.** Three processes held a shared lock, two asked for the exclusive one, and the third unlocked. Both waited without end, where Linux gives one of them `EDEADLK`.

**Cause.** The mount searched for a cycle only when a wait began, and only through the first conflicting holder.

**Fix.** It searches again after every change of the mount's locks.

**Failed attempt (K1302).** The first fix searched only if that holder had changed. An independent test (model-run) still hung eight processes with random locks: a holder can change and change back before the waiter runs.

**Cost.** One search for each waiter at each change. Not measured.

**Test.** `test_deadlock_is_missed_after_third_holder_unlocks` fails without the fix, and `test_random_lock_order.py` with the first.
