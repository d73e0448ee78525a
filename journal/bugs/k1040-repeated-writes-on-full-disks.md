# K1040: on full disks, a witnessed merge cannot store the repeated writes

**Found by** an independent test of the witness (model-run). The fix of [K320](k320-read-write-disappears.md) introduced it.

**How it shows.** The disks are full, one member is down, and the primary crashes and restarts while the writer has more unanswered writes than the log holds. Some chunks serve no read or discard until the third member returns.
Closing the writer turns it into [K651](k651-wait-for-a-dead-writer.md).

**Cause.** A replica starts only together with the [unanswered writes](../../src/replication/README.md#unanswered-writes). `SequenceRepeatedWrites` checks no admission, and `StageNewRecords` is retried while space is lacking.
The writer never gets `kNoSpace`, so it lists the same writes in each epoch. Those that fit take the log's reserve. The size limit is skipped too, so such a merge accepts a write that is `too large` otherwise.

**Not fixed.** These options were examined by reading, and none was built:

| Option | Obstacle |
| --- | --- |
| Refuse the writes with `kNoSpace` | The writer stops listing them, and the next epoch voids the third member's records. A write that was committed and read before the disks filled then disappears, which is K320. The two members and the writer cannot tell it from one that never arrived |
| Serve reads and discards before the start | The merged log may lack a write that was read. A discard needs a started epoch, which voids the third member's records |
| Refuse only a write that is too large | The old primary's log may be larger. It would not end the hang either |
| Undo the fix of K320 | A wrong answer is worse than this wait |

Two more were examined later, and not built:

| Option | Obstacle |
| --- | --- |
| The writer omits a write whose attempts reached no serving primary | It cannot prove that. The transport does not say whether a dropped message was sent, `not primary` also answers admitted writes, and the attempt that the merging primary holds has no answer yet. Each needs a new message or field, an error in any of them loses a write that was read, and the writes in flight at the crash would still block the merge |
| Refuse a write that exceeds the size limits of both members | A seal reply has no limit. And if one of the two could store it, a merge that accepts it could be followed by one that refuses it, so that case would have to wait for the third member. Accepting it is harmless: `MergeAppliesAWriteThatExceedsTheLimitOfTheLogs` shows it applied on all three members |

[The limit on a mount's queue](k1075-queued-writes-on-full-disks.md) would bound these writes, but was not extended to other clients. They would need it for all chunks of a disk together, and one write can have 32 MiB.
On a disk with no free space, even one write for each chunk can exceed the log.

**Left to try.** The start could log only the ranges of the writes, and refuse reads of these until the payloads are stored. That changes the log's format.

**Test.** `test_full_disks_block_witnessed_merge`, an expected failure.
It once failed in its setup on a busy machine: a checkpoint grew the tmpfs between the measurement and the remount that shrinks it. All tests that fill a disk that way now repeat both steps.
