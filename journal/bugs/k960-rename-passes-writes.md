# K960: a rename in the file daemon returned before a dead process's queued writes

**Found by** a review of rule L3 (model-run), and reproduced in a unit test.

**Symptom.** After a rename or a change of mode had returned, a reader got the file's old bytes. The earlier write took effect afterwards.

**Cause.** A request with a path waited only for other such requests. Reads on the writer's daemon waited for the write, which hid that there.

**Fix.** Both calls reply only once the file's earlier changes are durable.

**Rejected.** Waiting before the change. A request with a path holds its position for all files, so every commit would wait for that file's backlog. A reader can therefore still see the new name first, while the rename has not returned.

**Cost.** Such a call waits for its file's writes in progress. Not measured.

**Test.** `SessionPropertyTest.PathChangeFollowsWritesOfKilledProcess`.
