# K960: a rename in the file daemon returned before a dead process's queued writes

**Found by** a review of rule L3 (model-run), and reproduced in a unit test.

**Symptom.** After a rename or a change of mode had returned, a reader got the file's old bytes. The earlier write took effect afterwards.

**Cause.** A request with a path waited only for other such requests. Reads on the writer's daemon waited for the write, which hid that there.

**Fix.** Both calls reply only once the file's earlier changes are durable.

**Rejected.** Waiting before the change. A request with a path holds its position for all files, so every commit would wait for that file's backlog. A reader can therefore still see the new name first, while the rename has not returned.

**Cost.** Such a call waits for its file's writes in progress. Not measured.

**Test.** `SessionPropertyTest.PathChangeFollowsWritesOfKilledProcess`.

**Other leads of that review.**

| Lead | Result |
| --- | --- |
| A promotion beside `mkfs --force` | Not found in 200 seeds of `MountTest.PromotionBesideFormatLeavesNoWriterOfErasedFiles`. One atomic discard erases the superblock and both journals before any data |
| Changes of names in flight across a promotion | No loss by reading: the request has names, which the writer resolves again. A thread that is delayed between its lookup and `FUSE_CREATE` could get `EEXIST` without `O_EXCL`. Not reproduced |
| Sizes with passthrough on Linux 6.9 to 6.11 | By reading, `WriteHandler::Write` raises the kernel's size before each reply that extends such a file. No such kernel was run |
| What [K905](k905-whole-read-taken-for-split.md) left | By reading, a needless `EINVAL`, or a short count for an invalid buffer. Neither confirms a byte that is not stored |
