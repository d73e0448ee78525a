# K96: writes to a stalled chunk blocked the healthy chunks

**Found by** independent tests of unavailable and full chunks (model-run).

**Symptom.** After 256 MiB of writes had failed on a full chunk, a chunk with space accepted none from that handle. For an unavailable chunk,
20 MiB sufficed: [that was the connection's window](k86-slow-requests.md).

**Cause.** Failed writes continue, and held the volume's limit on incomplete writes, which had one queue for all chunks.

**Fix.** Each chunk has its own queue. Beyond the limit, a chunk may use an eighth of what is left of twice the limit (`RequestBudget`). The
limit on a C handle's calls follows the same rule.

**Crossing requests.** One that waited for the stalled chunk held up all later writes to its other chunk, because `completed_below` needs each chunk's IDs in order.
A chunk now numbers its writes at admission, and only overlapping requests wait (`AdmissionQueue`). The first fix had admitted a request if any of its chunks
had room, so that repeated crossing writes used up the healthy chunks' room too. It now needs a turn in each. Its bytes count for the chunk that is still incomplete.

**Rejected.** Dropping failed writes would break `cleat_retry`. A limit for each chunk alone would not bound the memory. Sending the healthy
part first would make `CLEAT_BUSY` a partly applied write.

**Cost.** A handle with over eight busy chunks can hold up to 512 MiB instead of 256.

**Tests.** `test_failed_writes_block_chunks_with_space` fails without the fix. `WriteOrderTest.OnlyOtherChunksPassAChunkAtTheLimit` checks the order.
`StalledChunkTest` and `test_crossing_write_blocks_healthy_chunk` cover crossing requests.
