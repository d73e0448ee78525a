# K816: an interrupted lock wait could hold the lock

**Found by** an independent test of the mount (model-run).

**Symptom.** After 12 to 26 of about 2,500 waits that had failed with `EINTR`, the caller held the lock.

**Cause.** The handler asked a wrapper task whether the wait had ended. Completion reaches each enclosing coroutine in a later step, so an interrupt could arrive after the lock was set and before the wrapper had resumed.
`WaitAndSetLock` had the same gap around `TrySetLock`, whenever that had to renew the lease.

**Fix.** `WaitAndSetLock` completes in the step that sets the lock, and the handler tests that task itself.

**Test.** `test_interrupted_lock_waits.py`. It does not reach the second gap, which was found by reading.
