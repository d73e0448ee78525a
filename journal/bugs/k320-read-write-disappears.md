# K320: a write that was read, but never acknowledged, can disappear

**Found by** the model-run design of the witness ([K2](k2-undetected-rollback.md)), and shown on real processes by an independent test of an audit's leads.

**How it shows.** With member C down, A and B commit a write, and a reader sees it. The acknowledgment does not reach the writer. A and B crash, and B is rolled back in place. B and C then merge without the write.

**Cause.** The writer is the witness, but cannot tell this write from one that never arrived. The merge passes on the promise that it will repeat the write, and the new epoch voids A's record.

**Fixed: a writer that has closed.** It repeats nothing, so a close with an unanswered write now marks its acknowledgments for that chunk as incomplete. The merge waits for the third member or an operator, as for a dead writer
([K651](k651-wait-for-a-dead-writer.md)), until another writer opens. The same argument applies: B, C, etcd and the writer are equal whether the write was committed and read, or never arrived.

**Cost.** That wait also occurs when nothing was lost. Two scenarios depended on its absence. `ClosedWriterTest` now ends it with a removal, and still shows that no uncommitted record counts as lost.
`ResumedCopyDoesNotCheckpointVoidRecordsOfHolder` sends the close of 0.3.0.

**The rest.** A running writer answered as the witness, and then died, closed, was fenced or stayed cut off from the primary for 5 s. These options were examined:

| Option | Obstacle |
| --- | --- |
| No witness with an unanswered write | After a crash under load, that is every writer, so an ordinary double crash would need an operator |
| Reads of the range wait without a limit, or its ranges are logged | The new epoch has already voided A's record. If the writer is dead, the range is unreadable for good, also when nothing was rolled back |
| The merge waits until the primary holds the repeated writes | A write that waits for space is not sent to a recovering primary, and the held requests have a budget, so the two can wait for each other. A crash of the primary before it logs them still loses the write |
| The repeated writes become records of the merged log | Built. It changes R2 and R3, and needs the request table, the order of dependent writes and the snapshot ID before the epoch has started |
| A read waits until its record is on three members, or its writer has confirmed it | It would end the bug. While a member is down, every read of fresh data then waits for the writer, or for etcd if that is silent |

**Fix.** The merge waits until the primary holds the writer's [unanswered writes](../../src/replication/README.md#unanswered-writes), and the third member can still end that wait. A second sequencer admits them on the request table of the merged log.
They are staged like fetched records, and each replica starts only with them. So no replica voids A's record before it has a new one. The client listed only writes that it had transmitted since their last answer (too few: [K1043](k1043-short-witness-report.md)), and
sends them whatever its windows permit.

**A first attempt** let the primary start alone with those records and release its epoch, so that followers needed no change. The next grant went to the lagging member, which declined, and the witness was asked again. One of 400 seeds and one scenario then exceeded the simulator's bound of 3 s.

**Cost.** Such a merge takes one more log write at each replica. It needs the writer to reach the primary: if it reaches only the other member, that gets the grant after 3 s. The repeated writes pass the checks for space. If the writer dies in between, the chunk waits as in K651.

**Limits.** A writer or a chunkserver of 0.3.0 still has the bug. So did a delayed copy of a write that was cancelled for lack of space: [K1005](k1005-diverged-third-member.md).

**Why it stays beside 0.3.0.** A writer of that release neither sends its unanswered writes to a merge nor lists all of them (K1043), and its close names none. The two members, etcd and its report are therefore equal whether a write was committed, read
and rolled back, or never arrived. A chunkserver of 0.3.0 starts without the repeated writes. The only safe answer is to accept no witness beside either, which would stop an ordinary double crash until the third member returns, for every client that is not upgraded.
`SurvivesAnOldWriterThatIsCutOff` is the expected failure.

**Tests.** `UnansweredWriteTest`, `UnreachablePrimaryTest`, `LogExtensionTest`, `RepeatedWriteIsAnsweredOnlyOnceAFollowerHasIt`, `CloseWithAnUnansweredWriteDelaysOnlyItsChunk`, and `test_read_write_disappears_after_rollback` with real processes.
