# K687: a write erased a snapshot's known damage, and `volume verify` listed one block of several

**Found by** an independent test of the status and the runbook (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a write at the offset of a snapshot's damaged block, the status was healthy although the snapshot stayed unreadable | A checkpoint cleared the known damage of every range that it wrote | While a replica has a live snapshot, only a digest of all layers clears damage. The repair loop takes one at least every 4 s, unless it is slow |
| After the listed offsets were overwritten, reads still failed | Each step of 2 MiB gave one finding, with the first offset and no length | Each range is a finding, with its length, its offset in the volume, the snapshot's name and the result of its repair. Only repaired ranges are limited to 16 for each chunk |

**Rejected.** Recording which layer has each damaged range. That needs a change of the state entry, and saves only those seconds.

**Cost.** With snapshots, a chunk stays damaged or degraded for one more round of the repair loop after an overwrite or a repair. The text of the findings has changed.

**Tests.** `test_overwrite_hides_damage_of_snapshot` and `test_verify_lists_one_block_of_each_step`.
