# K1293: seeds with clones that failed

**Found by** the simulator. On `207f5f2b`, 14 of the seeds 1 to 20,000 with `--faults clones` failed. No read was wrong, and no durability audit failed.
Twelve were traced with added log lines, which do not change a seed's execution.

| Seeds | Symptom | Cause |
| --- | --- | --- |
| 4120, 6347, 11859, 14251, 15262, 15738, 15791 | With one node impaired, a chunk waits for that node as a witness | [K651](k651-wait-for-a-dead-writer.md): in each, `SequenceRepeatedWrites` finds that a snapshot's cut has passed an unanswered write |
| 2979, 5397, 10128 | Beside a damaged disk, the status asks for a forced recovery | The same, with the third member lost. The first guess was K1262 or K922 |
| 15597 | After a restore, the status advises emptying an intact disk | [K1410](k1410-rolled-back-member-explains.md), which is fixed. It needs no clone |
| 7605 | A truncated image is not replaced | No bug of the product. A shared layer had been merged, and had become the replica's only image. The truncation removed exactly its summary slots, which such an image does not read |
| 4256 | A lost snapshot is not listed | Probably K1203. Not traced |
| 10515 | Space stays allocated | Probably K1260, which is fixed since. Not traced |

The check of seed 7605 is unchanged. It knows only file sizes, and accepting that size would hide a frozen layer whose summary was cut off.

`cleat-simulator --faults clones --replay SEED` repeats each on that commit.
