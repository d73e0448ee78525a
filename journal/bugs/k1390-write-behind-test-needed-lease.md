# K1390: the test of `--ignore-syncfs` relied on a lease that it had ended

**Found by** a run of the integration tests on a machine with a load of over 100 (model-run). It is a fault of the test.

**Symptom.** `test_ignore_syncfs_writes_behind` waited 300 s for its write, and failed.

**Cause.** It killed all nodes, and then expected a write to return. A mount writes behind only under its lease, which lasts at most 225 ms without the first chunk. So the test passed only if it saw the nodes exit within that time.

**Fix.** It now kills two replicas of the file's chunk, and none of the first chunk's. The write still cannot become durable, and the lease is renewed. A write that meets an expired lease is followed by one to another file.

**Test.** The new version fails if its mount lacks `--ignore-syncfs`.
