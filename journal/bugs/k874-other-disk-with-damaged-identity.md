# K874: a former disk with a damaged identity file was admitted

**Found by** an independent test of the fix of [K652](k652-stale-copy-with-damaged-identity.md) (model-run). Release 0.3.0 has it too.

**How it showed.** A node started on its former disk, whose log was longer and whose identity file had a flipped bit. That disk was erased and admitted, and the real one was then refused.

**Cause.** The controller compared the positions of two unrelated logs.

**Fix.** The file `chunk-records` names the node and the disk of each replica. The node does not start if it assigns a replica of the store to another node. The controller refuses the directory if it names
only other disks of this node, as a former disk or another cluster's does. A former ID is accepted while the current one has no replica, since a disk that has just taken a new ID still has the old records.

**Left by that fix.** Only the position was compared if both copies of `chunk-records` were empty or damaged too. The controller now [asks the log itself](k923-k925-simulator-failures.md#k923-k874-and-k1007-whose-directory-is-it).

**An attempt that was undone** (`765a5fa2`) required the records or the summary to name the node's current disk. That also refused a node's own disk whose records were all damaged. In 2 of 8,000 seeds the refusal came during a restore:
after `cleat node replace-disk`, the restored chunks waited for the earlier disk, and the damaged store waited for them. The attempt was first blamed for [K923](k923-k925-simulator-failures.md) too, but those seeds still failed without it.

A node that only `--nodes` or a summary names has no known disk, so any damaged directory counts as its own. It is not erased before every chunk is verified.

**What is left.** A block-level copy whose identity file and log are both damaged is admitted. Its file ID is the real disk's, and nothing else that the node reads differs from the real disk with the same damage.
Refusing both would make every such disk wait for an operator, which the attempt above showed to block restores. The copy is erased only once its chunks have two other replicas in sync.
The expected failure is `DamagedStoreTest.BlockLevelCopyWithDamagedLogAndIdentityIsRefused`; `OnlyTheFileIdOfTheCurrentLogAdmitsDamagedLogAndIdentity` requires the opposite for the real disk.

**Tests.** `WitnessTest.DirectoryOfAnotherNodeWithADamagedIdentityIsRefused`, and `test_former_disk_with_damaged_identity_is_admitted` with real processes. `DamagedDirectoryThatNamesNoDiskIsRefused` shows the rest.
