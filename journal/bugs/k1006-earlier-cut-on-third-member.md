# K1006: a returning member keeps an earlier cut of a snapshot (open)

**Found by** reading the code for the fix of [K1000](k1000-third-member-skips-records.md) (model-run), and shown in a simulator scenario. It has not been shown on real processes.

**How it shows.** A marker becomes stable on members A and B, and its report does not reach the leader. A checkpoints it and stops, and B is rolled back in place. B and C merge with the writer as their witness, take a write,
and log the marker again. The snapshot completes. When A is the primary again, the snapshot lacks that write.

**Cause.** The leader is the witness only of the markers that it has heard of ([K643](k643-marker-without-witness.md)). A's checkpoint has the first cut, and nothing voids a checkpoint.

**Not attempted, for lack of time.** The leader could delete a pending snapshot before it answers such a merge, unless that chunk has reported the cut. The creation would then have to start again with a new ID,
and a pending snapshot from a restored backup must stay, since it may have been completed.

**Test.** `CheckpointedWriteTest.DISABLED_OldPrimaryKeepsNoEarlierCut`, as an expected failure.
