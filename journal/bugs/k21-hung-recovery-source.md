# K21: A hung disk held a recovery for up to 48 s

**Found in** the project's manual, and then shown on real processes.

**Symptom.** A new primary copied from a member whose disk then hung. The third member returned, but writes waited for 23 s more.

**Cause.** The timeouts of a recovery grow up to 16 times on a slow link. A source with a hung disk still answers pings, so it looked slow. The same held for the primary's own disk.

**Fix.** `StallDetectingDisk` tells a shard when one of its disk operations has taken 5 s. A recovery whose call is late asks its source with `kCheckDisk`, and ends the epoch
if that disk has stalled. With its own disk stalled, it uses the initial timeout. A source of an earlier release refuses the method, and is waited for as before.

**Rejected.** Refusing all transfers at a stalled source: one hung sector would then stop the catch-up of every chunk. Ending the epoch when the third seal arrives late: a
member that is always late would defeat the growth of the timeouts.

**Cost.** One more coroutine frame for each disk operation. The reproduction's write now waits for 6.3 s.

**Tests.** `SlowRecoveryTest.EpochEndsWhen*`, `test_hung_recovery_source_holds_epoch`.
