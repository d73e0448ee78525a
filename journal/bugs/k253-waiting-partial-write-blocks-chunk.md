# K253: A waiting partial write blocks its chunk

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** While one write into a damaged block waited for an absent member, 8,191 later ones completed, and the rest waited too.

**Cause.** A writer stays within 8,192 requests of its oldest incomplete one, which bounds the request table.

**Fix.** The write no longer waits: a checkpoint [keeps its bytes](k183-partial-write-to-damaged-block.md).

**Test.** `test_waiting_partial_write_blocks_chunk`.
