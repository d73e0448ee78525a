# K952: a restore did not wait for a disk of a listed chunkserver

**Found by** an independent test of the operator's tools (model-run), as a variant of K871.

**How it showed.** A second disk was declared lost, the metadata was backed up, and the disk returned and acknowledged writes. A restore that listed its chunkserver served the chunk without it. No loss was shown.

**Cause.** Only a node's exact name cleared the declaration, although a chunkserver's name stands for its disks.

**Fix.** The restore clears it for each disk of a listed chunkserver. The removal continues.

**Test.** `NodeListRestoreTest.LostDiskOfAListedChunkserverIsAwaited`.
