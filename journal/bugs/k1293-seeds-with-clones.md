# K1293: seeds with clones that fail, and are not traced (open)

**Found by** the simulator. On `207f5f2b`, 14 of the seeds 1 to 20,000 with `--faults clones` failed. No read was wrong, and no durability audit failed.
They were sorted by their violation and their last status only, so each attribution is a guess.

| Seeds | Symptom | Probably |
| --- | --- | --- |
| 4120, 6347, 11859, 14251, 15262, 15738, 15791 | With one node impaired, a chunk waits for that node as a witness | K651, mostly by the wait that [K1211's fix](k1211-k1212-repeated-writes-and-snapshots.md) added |
| 2979, 5397, 10128 | Beside a damaged disk, the status asks for a forced recovery | K1262 or K922 |
| 4256 | A lost snapshot is not listed | K1203 |
| 10515 | Space stays allocated | K1260, which is fixed since |
| 7605 | After a restore beside damage, a truncated image is not replaced | Unknown |
| 15597 | After a restore without any damage, the status advises to save, drain and empty a node whose disk is intact | Unknown |

No fix was attempted. `cleat-simulator --faults clones --replay SEED` repeats each on that commit.
