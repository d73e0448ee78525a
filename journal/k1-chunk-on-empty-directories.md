# K1: a chunk that was created on empty directories disappeared under the real disks

**Found by** the project's simulator, which excluded the case. An independent test of real processes (model-run) showed it.

**How it showed.** Three nodes started before their disks were mounted. A volume was created and written. After a restart on the real disks, its chunk had no replica.

**Cause.** A node cannot tell a wiped disk from a mount point, and placement used every new disk at once.

**Fix.** A disk that replaces another is *provisional*, in the node's record, until it is a member of each of the node's chunks, or the operator has removed the
node and started it again. A new chunk gets at most one provisional disk, so that the real disks' return costs it one copy, which is rebuilt.
If no such placement exists, the creation or resize is refused with the nodes' names. A cluster without volumes has no chunk that
would show the missing disks, so there the node that would block placement does not start. The first version also refused an operator who reformatted
a new cluster node by node. So without a volume, a disk is established at once if another chunkserver is up on an established disk.

**Rejected.** Refusing every empty directory of a known node ends the automatic rebuild of a replaced disk, and the forced recovery of two.
Deriving the state from the chunks, without a stored flag, blocks creation for good once two disks have been replaced and all volumes deleted.

**Cost.** After two of three racks have lost their disks, new volumes wait for the forced recovery, or for `cleat node remove`.

**What remains.** A directory that has been rebuilt is a member like any other. Mounting a disk over it removes that copy, so an operator must
correct one node at a time, as the runbook says. The hidden directories keep their data, and count again when they are uncovered. In a cluster that has no volume yet,
two missing mounts beside a running chunkserver look like a reformat, and are not caught (`test_chunk_created_before_late_mount[2]`, expected to fail).

**Tests.** `DiskHistoryTest.NoVolumeIsCreatedOnEmptyDirectories`, `NewChunksHaveAtMostOneEmptyDirectory` and
`ClusterWithoutVolumesRefusesSecondEmptyDirectoryUntilRemoval`. The simulator now resizes and creates volumes during `start_without_disks`, and catches the mutation
`create_on_provisional_disks`.

**Independent test of the fix (model-run).** One new chunk satisfies `HasReplacedFormerDisks` on a node without replicas, so the next volume lost 6 of
its 10 chunks (`test_new_chunk_establishes_empty_directory`). Its review also found the simulator's checks too weak around this fault: `may_lack_copy`
suspends the durability audit for older chunks too, and the check of impaired nodes. In `seed_run.cc`, `GiveUpRetainedReplicas` wipes a drive before the
health check, and a failed read excuses a repair.
