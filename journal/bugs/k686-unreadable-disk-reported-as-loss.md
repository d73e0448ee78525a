# K686: one unreadable disk was reported as lost data

**Found by** an independent test of the status and the runbook (model-run).

**Symptom.** Both other replicas were intact, and every read succeeded. The status and a critical alert reported bytes with no good copy, and advised overwriting them from a backup.

**Cause.** The primary reported one flag, which any failed repair set, also one that only the target's disk could not take.

**Fix.** A repair records which blocks a source had intact. The primary reports one of four levels.

| Level | Health | Keeps an absent member ([K684](k684-absent-good-copy-replaced.md)) |
| --- | --- | --- |
| No damage | | No |
| A replica in sync has the bytes | Degraded | No, so a second failure is still rebuilt |
| Not examined yet, or only read errors of the last 10 s | Degraded | Yes |
| No replica in sync has them | Damaged | Yes |

The leader keeps the last level through a change of primary, until the new one has examined the damage. `volume verify` says whether a good copy exists, and names the replica.

**Rejected.** Setting the flag only after a repair has lacked a source. Until that repair ends, the chunk would count as healthy, and its absent member could be replaced.

**Cost.** None on the data path. A primary of 0.3.0 still reports the flag.

**Tests.** `DamagedChunkTest.UnreadableReplicaIsNoLossOfData` and `test_one_unreadable_disk_is_reported_as_data_loss`.
