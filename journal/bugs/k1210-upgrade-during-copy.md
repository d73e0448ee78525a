# K1210: a member that was upgraded during its copy was taken for diverged

**Found by** an independent test of the core (model-run), on real processes. The first fix of [K1093](k1093-open-copy-across-merge.md) caused it.

**How it showed.** While a member of 0.3.0 was down, a merge relied on the writer. The member returned, began a copy, and was upgraded. It then refused every start, although nothing was rolled back.
It was rebuilt. If the other backup had failed meanwhile, the chunk had no primary.

**Cause.** Release 0.3.0 raises `stable_epoch` only at the end of a copy. So blocks from the merged log seemed to be from before the fork.

**Fix.** A state entry of an earlier release lacks a flag that every entry of 0.4.0 has. If it has an open copy, or a block or a cut above its checkpoint, its sealed epoch counts as its stable epoch.

**Cost.** Such a member passes the forks through its sealed epoch unchecked, as it would have on 0.3.0 ([K320](k320-read-write-disappears.md)).

**Test.** `UnfinishedCopyOfAnEarlierReleaseCountsAsStableInTheSealedEpoch`. The original test needs the program of 0.3.0, so it is not in the repository.
