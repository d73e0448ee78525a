# K161: a rolled-back image served stale data

**Found by** two independent tests of real processes (model-run).

**How it showed.** An image was replaced by a copy from 300 checkpoints earlier. The pages that had been rewritten 253 to 256 times returned old data.

**Cause.** A page's generation has 8 bits, and each page was judged alone.

**First fix.** Every 32nd update rewrites one witness page, which a start reads anyway for its version. If that is 64 updates behind, the replica is lost.
The witness was at first the first page written after the upgrade, which a copy from before may lack. This left a rollback under a running process, or with a damaged witness.

**Fix.** A page's generation is the 32-bit number of the update that wrote it, and an update logs its number before it writes. That also replaced the limit of three
interrupted updates and the first generations of new pages. After four interrupted checkpoints in a row, two versions of a page had shared a generation, so one lost write gave zeros.
The witness stays, since it reports an old copy at once, without a scrub.

**Rejected.** Rewriting the whole table before a generation wraps: 80 KiB for each checkpoint of a full chunk.

**Cost.** At most one more page for 32 checkpoints. The snapshot has 1 to 3 bytes for each run of pages of one age, instead of 1 byte for each page. A full chunk takes 45 KiB more memory, and a sparse one less.

**Tests.** `CorruptionTest.NoEarlierCopyOfImageServesItsData`, `.ImageThatIsRolledBackWhileRunningServesNoEarlierData`, `.TablePageOfEachInterruptedCheckpointInARowIsDamage`,
`test_image_from_before_upgrade_serves_stale_data` and `test_image_rolled_back_while_running_serves_stale_data`.
