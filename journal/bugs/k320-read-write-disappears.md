# K320: a write that was read, but never acknowledged, can disappear (narrowed, still open)

**Found by** the model-run design of the witness ([K2](k2-undetected-rollback.md)), and shown on real processes by an independent test of an audit's leads.

**How it shows.** With member C down, A and B commit a write, and a reader sees it. The acknowledgment does not reach the writer. A and B crash, and B is rolled back in place. B and C then merge without the write.

**Cause.** The writer is the witness, but cannot tell this write from one that never arrived. The merge passes on the promise that it will repeat the write, and the new epoch voids A's record.

**Fixed: a writer that has closed.** It repeats nothing, so a close with an unanswered write now marks its acknowledgments as incomplete. The merge waits for the third member or an operator, as for a dead writer
([K651](k651-wait-for-a-dead-writer.md)), until another writer opens. The same argument applies: B, C, etcd and the writer are equal whether the write was committed and read, or never arrived.

**Cost.** That wait also occurs when nothing was lost. Two scenarios depended on its absence. `ClosedWriterTest` now ends it with a removal, and still shows that no uncommitted record counts as lost.
`ResumedCopyDoesNotCheckpointVoidRecordsOfHolder` sends the close of 0.3.0.

**What remains.** A running writer answers as the witness, and then dies, closes, is fenced or stays cut off from the primary for 5 s. No proof excludes a fix. These were examined by reading, and not built:

| Option | Obstacle |
| --- | --- |
| No witness with an unanswered write | After a crash under load, that is every writer, so an ordinary double crash would need an operator |
| Reads of the range wait without a limit, or its ranges are logged | The new epoch has already voided A's record. If the writer is dead, the range is unreadable for good, also when nothing was rolled back |
| The merge waits until the primary holds the repeated writes | A write that waits for space is not sent to a recovering primary, and the held requests have a budget, so the two can wait for each other. A crash of the primary before it logs them still loses the write |
| The repeated writes become records of the merged log | It would end the bug, with the fix above. It changes R2 and R3, and needs the request table, the order of dependent writes and the snapshot ID before the epoch has started |
| A read waits until its record is on three members, or its writer has confirmed it | It would end the bug. While a member is down, every read of fresh data then waits for the writer, or for etcd if that is silent |

**Tests.** `UnansweredWriteTest.SurvivesTheCloseOfItsWriter`, and `test_read_write_disappears_after_rollback` with real processes. `DISABLED_SurvivesWithoutARepetition` shows what remains.
