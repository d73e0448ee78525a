# K990: a partial backup kept a lossy primary in every merge

**Found by** CI, in one run of the test of [K227](k227-lossy-former-primary.md).

**How it showed.** The primary lost half of its large packets. One backup took a floor, the epochs then rotated among all three members, and a write waited for the remaining 59.7 s of the test.

**Cause.** One write had reached only one backup, so the other took a floor when the next write stalled. K227's rule left the stalled primary out of a merge only if no member was partial.
So each merge needed the record that only the lossy node had. That state is not inherent: any two members hold every acknowledged write between them, and the third holds the log through the floor (P2).

**Fix.** The stalled primary is also left out beside a partial member, if the third can serve without a long transfer. The same mistake had two more forms:

- The mark lasted for one epoch, so a partial member that declined its grant used it up. It now lasts until the replica starts another epoch.
- A primary that was replaced before it had stalled for 400 ms had no mark. It now gets one once it has missed a whole epoch.

**Measured** on real processes, on a busy machine. The original test failed in 0 of 40 runs before the fix, and in 0 of 30 at a loss of 38%: it rarely lets a write through to exactly one backup.
With one link made lossy two writes before the other, 12 of 12 runs stalled until their end at 35 s. With this fix and that of [K35](k35-write-barely-advances.md), 12 runs waited for 1.1 to 1.6 s.

**Cost.** After a failed epoch, a merge can wait 300 ms for an absent third member.

**Tests.** The two `SlowRecoveryTest.*BackupIsPartialBesideRecordsThatTheLastPrimaryCannotSend`, and `test_partial_backup_keeps_lossy_primary_in_merge`.
