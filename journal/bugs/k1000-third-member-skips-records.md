# K1000: a returning member skipped the first records of the new epoch

**Found by** reading the code for the fix of [K320](k320-read-write-disappears.md) (model-run), and shown in a simulator scenario.

**How it showed.** A primary checkpointed a write whose acknowledgment was lost. A rollback removed it from the other members, which merged with the writer as their witness and gave its `seq` to another write. The old primary returned, and its image lacked that acknowledged write.

**Cause.** A follower whose checkpoint is above the merged log keeps it, since a copy from the new primary can cause that. The witness shows only that no acknowledged record is missing. The fence of an aborted open and an unreported marker have the same effect.

**Fix.** A merge that relies on the writers appends one no-op for each record that the third member may have beyond it: the unanswered writes, up to 1,024 later writer epochs, and 64 during a round of markers. The repeated writes follow, so that member applies all of them.

**Rejected.** Detecting it at the follower: after one more epoch, the log has grown past its checkpoint.

**Limit.** The count could be too low, and that member kept a marker that the others had lost ([K1006](k1006-earlier-cut-on-third-member.md)). The fix of [K1005](k1005-diverged-third-member.md) stores what the follower needs to detect both.

**Test.** `CheckpointedWriteTest.OldPrimarySkipsNoLaterRecord`.
