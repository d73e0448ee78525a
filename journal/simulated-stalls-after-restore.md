# A chunk did not serve again after a restore, in the simulator

**Found by** a run of 100,000 seeds on 93d35f4. `cleat-simulator --replay SEED` repeats each case on that commit.

**Symptom.** Seven seeds report no progress for 60 s after all faults have ended. Each has a metadata restore, and the client's last error is "not primary".

| Seeds | End of the log |
|---|---|
| 7651, 14734, 83472 | Nothing is logged during the stall |
| 12523, 47818 | The lease alternates between two members, about every 10 ms |
| 44929, 69252 | The lease alternates, and one member releases it because "the image is damaged". This may be [K138](k138-damage-without-checksum.md) |

Seed 36316 has another violation: it reaches `disk_found_unreadable` without a cause. That can be a fault of the check.

**State.** Open and not traced. It has not been shown on real processes, and has no expected failure.
