# K96: writes to a stalled chunk blocked the healthy chunks

**Found by** independent tests of unavailable and full chunks (model-run).

**Symptom.** After 256 MiB of writes had failed on a full chunk, a chunk with space accepted none from that handle. For an unavailable chunk,
20 MiB sufficed: [that was the connection's window](k86-slow-requests.md).

**Cause.** Failed writes continue, and held the volume's limit on incomplete writes, which had one queue for all chunks.

**Fix.** Each chunk has its own queue. Beyond the limit, a chunk may use an eighth of what is left of twice the limit (`RequestBudget`). The
limit on a C handle's calls follows the same rule.

**Still open.** A request for several chunks is admitted if one of them has room. But it cannot pass a queued request, and later writes to its other chunks cannot pass
it, because `completed_below` needs each chunk's request IDs in order (`test_crossing_write_blocks_healthy_chunk[queued]`).

**Rejected.** Dropping failed writes would break `cleat_retry`. A limit for each chunk alone would not bound the memory.

**Cost.** A handle with over eight busy chunks can hold up to 512 MiB instead of 256.

**Tests.** `test_failed_writes_block_chunks_with_space` fails without the fix. `WriteOrderTest.OnlyOtherChunksPassAChunkAtTheLimit` checks the order.
