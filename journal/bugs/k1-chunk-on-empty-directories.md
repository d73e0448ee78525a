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

**What the first fix left.** A chunk could be rebuilt onto two empty mount points in turn. In a cluster without volumes, two missing mounts
beside a running chunkserver looked like a reformat.

**Tests.** `DiskHistoryTest.NoVolumeIsCreatedOnEmptyDirectories`, `NewChunksHaveAtMostOneEmptyDirectory` and
`ClusterWithoutVolumesRefusesSecondEmptyDirectoryUntilRemoval`. The simulator now resizes and creates volumes during `start_without_disks`, and catches the mutation
`create_on_provisional_disks`.

**Independent test of the fix (model-run).** One new chunk satisfies `HasReplacedFormerDisks` on a node without replicas, so the next volume lost 6 of
its 10 chunks (`test_new_chunk_establishes_empty_directory`). Its review also found the simulator's checks too weak around this fault: `may_lack_copy`
suspends the durability audit for older chunks too, and the check of impaired nodes. In `seed_run.cc`, `GiveUpRetainedReplicas` wipes a drive before the
health check, and a failed read excuses a repair.

**Second fix.** The premise was wrong: a node often can tell a wiped disk from a mount point. It now reports where its directory is, and the
controller compares that with the last report. If the path has lost a mount, the disk stays provisional, and no rebuild gives a chunk two such disks.
The mount point alone was not enough, because systemd's `ReadWritePaths` makes every data directory one, so the device boundary is compared too.
A node without replicas is established only on evidence that its disk is gone, and never by a new chunk. That also ends the refusal of a
cluster without volumes whose directories were all emptied in place.

A first version established a disk whose chunks had all been rebuilt elsewhere, and failed 6 of 150 simulations with these two faults.

The fix costs a repair: while two nodes of a chunk lack their mounts, the chunk stays on two copies unless another node can take one. Three copies of
which two will be hidden are worth less. One case has no evidence: a directory that never was on a mount, is emptied and rebuilt, and is later covered.
Up to the mount, that is a wiped disk, which must be rebuilt. The variant `renamed` showed it, and was expected to fail until the third fix.
Emptying a provisional directory in place at first counted as evidence too, which failed 3 of 300 simulations.

Tests: `NewChunksDoNotEstablishEmptyDirectories`, `ChunkIsNotRebuiltOntoSecondMissingMount`, `ClusterWithoutVolumesIsEmptiedInPlaceAllAtOnce` and
`test_chunk_is_rebuilt_onto_missing_mounts`. The simulator again audits the older chunks and impairs a node after this fault, and audits the other drives
before it gives up retained replicas.

**Must the rest cost a byte, or the quorum?** No byte: nothing is deleted or served, the status names both nodes, and either newer directory brings back every write
(`OutdatedDirectoriesThatReturnTogetherDestroyNothing`). Writes are lost only if both newer directories are deleted and the third member lagged. The quorum is a real cost: in that test, no attached
disk has the last write, so serving would be a wrong answer.

**No complete fix exists.** A move to another file system is a copy and a deletion. Until the copy returns, every process sees what it would see after the deletion alone, and must rebuild.
Once both nodes are rebuilt, they may acknowledge a write without the third member. Replacing both directories then removes both copies of that write.

Three ways to cover a part of the cases were rejected. The first two were built as prototypes, and run against the 41 tests of `DiskHistory*` and `Repair*`.

| Option | Result |
| --- | --- |
| Force the recovery automatically if the third member is the last primary, and its process still runs | It also acts on two late mounts, which today cost only a wait, and fences their writer (`WriteOnTwoReturningDisksNeedsNoForcedRecovery`) |
| Refuse the second rebuild if the directory was replaced, not emptied | Four tests fail. `rm -r` looks the same as `mv`, so a cluster whose directories are replaced in turn stays degraded |
| Tell the two apart, by a hard link or a file handle | Not built. It only selects when to apply the second option, and the runbook itself has an operator save a directory before its rebuild |

Seed 71065 of commit 2ccb142 looked like this case. There the simulated operator had removed a node that ran on an empty directory, which declares that its disk is gone, and later mounted that disk. The simulator no longer combines the two with new chunks.

## Third fix: the operator supplies the missing evidence

Both fixes guessed whether a disk was gone, and each guess left a sibling (K194, K205, K218). Only the operator knows. So the option that was rejected first is now the rule: a known node
is refused on any directory but its own, until `cleat node replace-disk`. Provisional disks, their five states and the directory's location are deleted.

| Question | Decision | Alternative, and why not |
| --- | --- | --- |
| The command names a healthy node | It fails if the node answers. Otherwise the node's next heartbeat or registration ends the permission | A lasting permission admits a missing mount months later |
| The replaced disk returns | It counts again while a chunk names it, and is refused afterwards | Admitting every former disk repeats K1 with the directory that a mistaken command left under the mount point |
| A removed node starts on an empty directory | Refused too | That was seed 71065 |
| A rolled-back or damaged disk takes a new ID | Still automatic. The controller reserves the next boot count for that directory, which stores it | A test for a zero cluster ID passes any directory that got as far as one reset, such as one that joined an empty etcd |
| The disk is mounted while the node waits | The daemon sees another lock file at the path, and starts the node again | Its descriptor still names the hidden directory, which the command would then admit |

**Cost.** A replaced disk is rebuilt only after one command. Until then its node is down, so other nodes take its replicas after `rebuild_delay`.

**Limits.** A stale copy of the node's current disk under the mount point is a rollback, and is rebuilt without the command. A node's first registration defines its disk; a disk that is mounted over it later is refused.
A node that joined and was removed after a backup is new again after its restore, unless `--nodes` lists it. Three of 1,500 aimed seeds showed that before the restore took a list, and none of 2,500 afterwards.

**Left open, until the [fourth fix](#fourth-fix-a-rollback-needs-the-command-too).** Such stale copies on two nodes in turn both become members, and the real disks are then refused as foreign (`test_stale_copies_under_mount_points_hide_write`, expected to fail).
Unmounting the disks again brought back the last write. `cleat node replace-disk`, which the status offers, and a forced recovery lost it, since the third member had lagged (one run each).

**Tests.** `replace_disk_test.cc`, `test_missing_mounts.py` and `test_empty_directory_waits_for_replace_disk`. In the simulator, it is a violation if an unmounted node is admitted, or a node on its own disk is refused.
The mutation `admit_any_directory` checks that.

Damage to a node that has never registered (seed 2702) is simulated again. The node exits, and the operator moves its directory away. No seed of 1,500 with these faults reached that, so a temporary change aimed all damage at such nodes.
18 of 1,200 seeds then failed, because the operator acted only at a fault's restart. It now acts at the exit: none fails, and 136 reach the case.

## Fourth fix: a rollback needs the command too

The third fix still guessed in one case: it took a directory with the node's disk ID for the disk. A stale copy under the mount point has that ID too.
Now every directory that fails the rollback checks is refused until `cleat node replace-disk`. The node's record stays as it was, so the real disk returns without a command.

| Option | Verdict |
| --- | --- |
| Rebuild automatically if the log has its recorded inode and creation time | A block-level clone that is mounted by mistake passes that test. It would be one more guess |
| Admit the real disk again after the copy was rebuilt | The copy may have acknowledged writes by then |
| **Refuse every rollback** | Chosen. A damaged copy is refused by its boot count |

**Cost.** A restored snapshot, or a disk that dropped synced writes in a power loss, waits for one command. A restart or a power loss of a correct disk passes the checks:
in the simulator, it is a violation if a directory is refused that no fault has replaced.

**Limits.** A copy whose identity file is damaged shows nothing, and is erased and rebuilt as a damaged disk. After a metadata restore, a disk that has never completed a registration is admitted,
because the restored record lacks its token (`NodeThatMissedItsFirstRegistrationResponseIsAdmitted` failed without that).

**Tests.** `StaleCopyIsRefusedAndTheDiskReturnsWithoutCommand`, `StaleCopyWithoutLogIsRefused` and `test_stale_copies_under_mount_points_hide_write`. Every other test with a rollback now runs the command when it is refused.

**K335 and K336** were reports on this refusal. A chunkserver of 0.2.0 on a rolled-back disk exits with the refusal, which names an outdated directory, and is rebuilt after `cleat node replace-disk` (one run).
That is the intended behavior. K336 was a node that did not join beside one of three controllers. An empty directory names no cluster, so the node waits until a majority confirms one, as a new client does. [K336](k336-empty-directory-beside-one-controller.md) has the fix.
