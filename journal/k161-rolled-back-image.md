# K161: a rolled-back image served stale data

**Found by** two independent tests of real processes (model-run).

**How it showed.** An image was replaced by a copy from 300 checkpoints earlier. The pages that had been rewritten 253 to 256 times returned old data.

**Cause.** A page's generation has 8 bits, and each page was judged alone.

**Fix.** The snapshot and each written sector hold the image's update count. Every 32nd update rewrites one witness page, which a start reads anyway for
its version. If that is 64 updates behind, the replica is lost. In a more recent copy no generation has wrapped.

**Failed attempt.** The witness was the first page written after the upgrade, which a copy from before may lack. It is now one that exists already.

**Rejected.** Wider generations would double or quadruple the snapshot of a full chunk. Comparing the last written page would give up a replica for one lost write.

**Cost.** At most one more page for 32 checkpoints. A rollback in place under a running process, or with a damaged witness, is still judged page by page.

**Tests.** `CorruptionTest.NoEarlierCopyOfImageServesItsData` and `test_image_from_before_upgrade_serves_stale_data`.
