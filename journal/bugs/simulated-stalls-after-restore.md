# A chunk did not serve again after a restore, in the simulator

**Found by** a run of 100,000 seeds on 93d35f4. `cleat-simulator --replay SEED` repeats each case on that commit.

**Symptom.** Seven seeds report no progress for 60 s after all faults have ended. Each has a metadata restore, and the client's last error is "not primary".

| Seeds | End of the log |
|---|---|
| 7651, 14734, 83472 | Nothing is logged during the stall |
| 12523, 47818 | The lease alternates between two members, about every 10 ms |
| 44929, 69252 | The lease alternates, and one member releases it because "the image is damaged". The first guess, which was wrong, was [K138](k138-damage-without-checksum.md) |

Seed 36316 has another violation: it reaches `disk_found_unreadable` without a cause. That can be a fault of the check.

**Causes.** They became clear once a replay printed the cluster's status.

| Seeds | Cause |
|---|---|
| 7651 | A chunk was never placed, as a rack was draining: [K189](k189-unplaced-chunk.md) |
| 12523, 44929, 47818, 69252 | The first merge had to include a damaged record: [K171](k171-damage-stops-restored-chunk.md) |
| 14734 | A recovery repeated a copy from a source whose checkpoint was too old |
| 36316, 83472 | The simulator. On a clock at five times its rate, brief read errors rightly failed a disk, and nobody restarted that node |

Seeds 44929 and 69252 were traced much later, on a build of 93d35f4 with `--log-level trace`. In each, the old primary alone had the last record (37 and 8), whose payload
was damaged. Both other members failed to fetch it in every epoch. "The image is damaged" misled: the store reports a damaged record by its chunk offset.
With only K171's fix (910af6b) applied to that commit, both logs are unchanged until the stall has begun, and both seeds pass. In 69252 one backup had also missed
the record's whole epoch, which is now a variant of `RestoredDamageTest`.

Later changes give all these seeds other executions.

Seeds 202124, 204931 and 206596 of commit 643442e also stall after a restore, with a damaged image or a copied directory. They were not traced.
They pass on 3ac2731, as do 25,000 others, which does not show that their cause is gone.
