# K702: a read of the log accepts a block of a dropped batch

**Found by** an independent test of the store (model-run).

**Symptom.** A chunkserver was killed while it logged a batch. After its restart, the disk lost the write of one block at a position of that batch. A read returned
4,064 wrong bytes, and the checkpoint gave them a valid checksum.

**Cause.** Recovery drops a torn batch and reuses its positions. `LogFile::ReadBatchData` checked a block's position and checksum, which the old block has too.

**Fix.** Each batch keeps its generation in memory, and every read compares it: client reads, checkpoints, copy-forward, spills and the merge of old logs.

**Same mistake.** After a second restart, recovery took a stale first block for the start of its batch, and so used the dropped batch's directory. A later generation
within a batch's span now makes that batch damage. Overflow files were not affected: their checksums are in memory.

**Cost.** One comparison for each block that is read, and 4 bytes of padding in each batch's index entry.

**Tests.** `StaleLogBlockTest` (three cases), `test_lost_log_write_exposes_block_of_killed_process`.
