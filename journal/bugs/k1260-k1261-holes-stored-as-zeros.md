# K1260, K1261: Two more ways in which a copy stored holes as zeros

**Found by** the simulator's audit of freed space, with `--faults clones`, after the fix of [K1205](k1205-holes-copied-as-data.md). All contents were right.

| Bug | Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- | --- |
| K1260 | 8495, 10515 | A rebuilt image had 2 MiB too much | If a checkpoint cannot read a lower layer's table page, it marks every block of the span as inherited (Y2). Each later copy took the holes among them for data | The export sends a block as a hole if it has read as zeros, and the table that decides its contents lists a hole |
| K1261 | 464 | An image had 256 KiB too much | A hole in a table sector with a flipped bit is sent as damage with the checksum of zeros. The receiver restored it as a block of zeros | A restored block of zeros is stored as a hole |

**Rejected.** A flag in the inherited entries would have used their hash bit, which makes the salvage of a damaged sector take the layer's number for a verified checksum.
Sending every block of zeros as a hole would change the allocation of ordinary copies.

**Cost.** An export looks up each block of zeros in the table. A damaged block of written zeros is also restored as a hole. Both fixes apply only to a block that is known to be zeros, so no read changes.

**Tests.** `LayerTest.HolesThatAreInheritedAfterATableReadErrorAreCopiedAsHoles` and `CorruptionTest.HolesOfDamagedTableSectorAreCopiedAsHoles` fail without their fixes. Each seed passed with its fix as the only change.

**The run after these fixes.** Of the seeds 5,500 to 24,249 with `--faults clones`, 8 failed, none with a wrong answer or too much allocated space. Five have the violation of [K1262](k1202-unassigned-clone-retained.md#k1262-the-remainder).
The others look like K1113 (12585), K1204 (24151), and K23 with a disk of 50 ms (22084). That build did not have the later fixes of K1113, K1203 and K1204.
