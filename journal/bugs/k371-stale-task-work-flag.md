# K371: an idle event loop used a whole core

**Found by** a profile, in which the emulated disk's threads called `io_uring_get_events` without pause.

**Symptom.** A loop neither slept nor yielded, even with `polling = false`, until its next socket or disk event. A loop that only receives posts never recovered.

**Cause.** The kernel queues deferred task work first, and sets `IORING_SQ_TASKRUN` afterwards. If the loop runs that work in between, the flag stays set with nothing
to run, and only further work clears it. A test without Cleat's code saw that after 59 of 20,000 wake-ups that raced with a timeout of 1 µs, and after none with a timeout of 1 ms.

**Fix.** If a call returns no completion and leaves the flag set, the loop clears it and calls once more.

**Cost.** One system call in that case.

**Test.** `EventLoopWakeupTest.LoopSleepsAfterConcurrentWakeups`, which did not finish in three of three runs without the fix.
