# K220: overflow files took the space of their replica's copy

**Found by** an independent test of the store (model-run).

**Symptom.** On disks that the data filled to 56%, a chunk stayed degraded. With a member down, every write failed with `no space`.

**Cause.** A partial replica moved records to files until twice the log's size was free. Only the end of its copy releases those files, and the copy needed more than that.

**Fix.** Each response of a copy has the source's allocated size. The files leave room for what all copies on the disk still lack of those sizes.

**Cost.** On a disk with little room, writes wait for the copy earlier. A source of an earlier release sends no size, but no replica is partial until all nodes are upgraded.

**Tests.** `test_overflow_files_block_their_own_copy` and `test_overflow_files_stop_writes`.
