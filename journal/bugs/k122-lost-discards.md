# K122: a killed mount leaked the space of a truncation

**Found by** an independent test of the connectors (model-run).

**Symptom.** After a kill just behind a truncation, the replicas kept the file's 200 MiB, although `fsck` reported nothing allocated.

**Cause.** The extents that await their discard were held only in memory.

**Fix.** After each mount, a background task asks the volume which parts of the free space hold data, and discards those that are
still free. Discarding all free space without asking would make the first writes wait for it. Replaying the journal's frees would miss
those before the last snapshot.

**Cost.** At least one request for each chunk and each fragment of free space, one at a time. An unmount waits 2 s for the task, and the
next mount starts it from the beginning.

**Tests.** `test_killed_mount_leaks_cluster_space`. `TrimZeroesFreeSpaceAndSparesFilesCreatedMeanwhile` checks that no file is discarded.
