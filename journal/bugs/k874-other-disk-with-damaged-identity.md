# K874: a former disk with a damaged identity file was admitted

**Found by** an independent test of the fix of [K652](k652-stale-copy-with-damaged-identity.md) (model-run). Release 0.3.0 has it too.

**How it showed.** A node started on its former disk, whose log was longer and whose identity file had a flipped bit. That disk was erased and admitted, and the real one was then refused.

**Cause.** The controller compared the positions of two unrelated logs.

**Fix.** The file `chunk-records` names the node and the disk of each replica. The node does not start if it assigns a replica of the store to another node. The controller refuses the directory if it names
only other disks of this node, as a former disk or another cluster's does. A former ID is accepted while the current one has no replica, since a disk that has just taken a new ID still has the old records.

**Second fix.** Only the position was compared if both copies of `chunk-records` were empty or damaged too. The disk of a node with replicas must now be named, by those records or else by the summary. A directory that has lost all three needs `cleat node replace-disk`.

A node that only `--nodes` or a summary names has no known disk, so any damaged directory counts as its own. It is not erased before every chunk is verified.

**Tests.** `WitnessTest.DirectoryOfAnotherNodeWithADamagedIdentityIsRefused`, `DamagedDirectoryThatNamesNoDiskIsRefused`, and `test_former_disk_with_damaged_identity_is_admitted` with real processes.
