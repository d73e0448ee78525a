# Commands and advice beside damaged or hung disks

**Found by** reviews of the fixes for damaged blocks (model-run). Each was reproduced by the test in its row.

| Symptom | Fix | Test |
| --- | --- | --- |
| On three racks, the runbook's `node remove` for a chunk that waits for a lost node's block was refused | A node that is down may be removed without a spare rack if another member of one of its chunks has damage | `DamagedChunkTest.LostNodeCanBeRemovedFromThreeRacks` |
| Any report of damage cancelled the rebuild of a node on a new disk, which then began again | The learner stays, and only its promotion waits | `DamagedChunkTest.RebuildOfAMemberThatMayReturnKeepsItsProgress` |
| With two hung disks of one chunk, the status advised to replace both, which would lose writes | It advises to keep a disk while one of its chunks is unavailable | `ForcedRecoveryTest.StatusAdvisesToKeepHungDisksOfAnUnavailableChunk` |
| `volume verify` stopped at a chunk's first damage, so damage without a good copy hid all that followed | A finding is now part of the response, and the command goes on. An earlier chunkserver still ends it there | `test_verify_continues_after_damage` |
