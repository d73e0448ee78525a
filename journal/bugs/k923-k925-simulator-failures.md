# K923 to K925: failures of rare simulator seeds

**Found by** the simulator at commit `e4128b04`: 7 of the seeds 1,000 to 16,999, and 2 of the seeds 200 to 299 with `--faults snapshots`. None lost data or gave a wrong answer.
The table has the first diagnosis. The sections below have what tracing them showed.

| ID | Seeds | What happens | Cause |
| --- | --- | --- | --- |
| K923 | 1600, 4357, 8046, 14543, 16151 | A disk takes a new ID, its identity file is damaged soon afterwards, and the node is refused | The controller has already given the new ID a replica, but the directory's readable `chunk-records` still name the former ID. [K874](k874-other-disk-with-damaged-identity.md)'s rule takes that for a former disk |
| K924 | 8383 | A restore interrupts a resize while two nodes run on new disks | The status asks for `cleat node remove` of both. The simulated operator removes only one |
| K924 | 7097; 273 with snapshots | After a restore, a damaged store is kept until the chunks are verified, which does not happen | Untraced |
| K925 | 295 with snapshots | `volume verify` finds and repairs damage in a snapshot after injected read errors | [Fixed](k925-k1123-table-read-errors.md) |

## K923, K874 and K1007: whose directory is it?

The seeds up to 59,999 of commit `c318a2ad` had 11 refusals of a node's own disk. They had two causes. The file `chunk-records` is written later than the registration, so it is poor evidence: stale just after a new disk ID, and absent if it is damaged (K874).
In the other seeds the log did not open either, which the first diagnosis had missed.

**Fix.** A directory without an identity file needs positive evidence from its log: a replica that the metadata assigns to the current disk, or the file ID that the last registration has stored in the node's record.
The [rules](../../src/controller/README.md#replacing-a-disk) have the exceptions. Every other directory is refused and stays unchanged. [K1007](k361-dead-process-takes-reserved-boot.md) needed a stored reset as well.

**An attempt that was undone.** A file whose name repeated the disk ID and the boot count passed the new tests. But it added disk operations to every start, and a file that older tools do not expect.
Those operations gave every simulated test another execution, in which four of them failed (`PrimariesReturnGraduallyAndLaterAfterARelapse`, `JitteryNetworkDeposesNoPrimary` and both `FailedScrubStepTest` cases). Those failures were not traced.

**Limits.** A block-level snapshot keeps the file ID. If both the identity file and the log of such a snapshot are damaged, it is erased and admitted, once its chunks have two other replicas in sync.
On a file system that stores no creation time, two disks can have the same file ID. That can admit another node's disk whose `chunk-records` are damaged too.

**Cost.** Eight bytes in each node's record, and for each former disk. A registration with a damaged identity file lists its replicas.

**Tests.** In `DamagedStoreTest`: `DiskWithNewIdAndOutdatedChunkRecordsIsAdmitted`, `OnlyTheFileIdOfTheCurrentLogAdmitsDamagedLogAndIdentity`, `FormerDiskWithDamagedIdentityAndChunkRecordsIsRefused`,
`OriginalOfRolledBackDiskWithDamagedIdentityIsRefused` and `DiskFromAfterRestoredBackupWithDamagedIdentityIsAdmitted`.

## K924: the status hid a wait

**Cause.** In the seeds 40345, 45888 and 49959, a restored chunk had lost a member, and its merge waited for a witness. Only a forced recovery ends that wait. The status lists such waits for unavailable chunks,
but a restored chunk counts as unverified until it has served, so it only said that the replicas were being reported.

**Fix.** The status lists the waits of unverified chunks too.

**The simulated operator** was at fault in the seeds 50507, 51552 and 52873. It followed the status for 20 s, and its first command waited 30 s behind a resize. Now only the time between its commands counts.
It also takes each node's name from the status or the plan, and no longer from the simulator's knowledge of the damaged drive.

**Test.** `RestoreTest.StatusNamesTheForcedRecoveryOfARestoredChunkWithoutWitness`.

## Later runs

The 22 failing seeds among the first 60,000 of `c318a2ad` passed after these fixes and that of [K1112](k1112-unserved-records-keep-damaged-member.md). The seeds 60,000 to 89,999 then ran on two intermediate commits, and three failed. No run of 100,000 seeds was made.

| Seed | What happens | Cause |
| --- | --- | --- |
| 63378 | The status says that an intact node started too late | Its writes had failed, so it had no record of its replica, and retained it by design. The simulated operator's new check was too strict |
| 82519 | A learner is retired without a rollback | It counted a `seq` as stable in an epoch that the merge did not have, so a fork excluded it: [K1204](k1204-learner-retired-without-rollback.md) |
| 89682 | A node's own disk is refused ([K1113](k1113-own-disk-refused.md)) | It shares its log's file ID with its original, and is a member of a new chunk whose replica it has not stored yet. Its log then has nothing that the original's lacks |
