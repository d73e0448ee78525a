# K115: Dependent writes delayed unrelated ones

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** Behind 64 writes that overlapped a slow one, writes that overlapped nothing waited too.

**Cause.** `ChunkWriter::IsSendable` sends a write once its dependencies are sent. While it waits at the primary, it holds the priority budget and the
chunk's congestion window, whose queue is FIFO.

**Fix.** The writes that a volume has sent ahead of their dependencies may cost a third of the priority budget together: eight of 4 KiB. The others wait in the client.

**Rejected.** Sending no write ahead: a log that rewrites its last block would wait for one more round trip each time.

**Cost.** A write of over 150 KiB is no longer transferred while one that it overlaps commits. Discards are exempt, because a held discard cancels earlier writes that lack space.

**Test.** `test_dependent_writes_block_unrelated_writes`.
