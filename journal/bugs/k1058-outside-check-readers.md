# K1058: the long outside check stopped at its first forced recovery

**Found by** running the long form (model-run). The short form has no forced recovery, so CI never showed it.

**How it showed.** After 100 s, the readers of the mount and the file daemon got `EIO` and exited, and the checker reported a fence without a newer writer.

**Cause.** The harness was outdated. A forced recovery now ends the readers of a file system, because they could return another file's data. The runbook's steps for a restore also omitted their restart.

**Fix.** The history records each forced recovery of a file system. The checker permits a fence only for a reader that began to open before one, and still checks all of its reads. The harness then starts new readers.
The readers of block volumes and of NBD must continue, as before.

**Test.** `CheckerTest.RejectsFencingOfReaderWithoutLaterForcedRecovery`. A run of the four scenarios with a recovery or a restore then had no fencing violation. It failed for one stall: at a load average of 110 on 32 cores, a mount's start and promotion after a restore took 15.8 s.
The controllers wait for one lease after a restore, and the mount opened 13.3 s after the new term began. The limit is unchanged.

**A review** found that two scenarios recorded a recovery for every file system, even one that needed none. They now record it only if the command names a chunk.
A run of those two at a load average of 230 to 270 had no fencing violation, but stalls of up to 33 s. Its etcd members, on tmpfs, kept missing their 500 ms timeout, so it counts as K886.
