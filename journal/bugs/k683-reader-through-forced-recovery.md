# K683: a reader that ran through a forced recovery returned another file's data

**Found by** an independent test of the earlier audit's leads (model-run).

**Symptom.** A read-only mount still listed a file that the recovery had lost, with the contents of a later file. After `cleat promote`, the file system no longer mounted.

**Cause.** The reader continued from its position in the journal. The new history had reused those sequence numbers, and the recovery fenced only the writer.

**Fix.** After each read of the journal, the reader asks the leader if a chunk has reported a writer epoch that it has not asked about. Every forced recovery raises the initial writer epoch of the first chunk (F4), and
the routes carry that. If it is above the epoch of the reader's open, the handle fails for good. A promotion begins with such a read, so it fences nobody.

| Rejected | Why |
| --- | --- |
| Store the recovery's epoch in the volume's record | A metadata restore undoes that, whereas it recovers the chunk's record from the nodes |
| Chain each entry's CRC to its predecessor's | It changes the file system's format, and misses a recovery after which nothing is written |
| Reload the metadata in place | The new history reuses the inode numbers that the kernel has cached |
| End every reader of the volume | A block reader keeps no state in Cleat, and each of its reads is current |

**Cost.** One call to the leader by each reader of a file system for each new writer, a promotion included. That read waits while no controller leads. A restore after any forced recovery also fences a volume that has grown since the reader's
open, and then ends that reader too.

**Tests.** `RecoveryLossTest.RecoveryEndsOnlyEarlierReaders`, `RestoreHidesNoRecoveryFromAnIdleReader`, `test_reader_follows_diverged_journal` and `test_promoted_diverged_reader_loses_later_file`.
