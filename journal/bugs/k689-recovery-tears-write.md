# K689: a forced recovery from a replica that was copying blocks tore a write

**Found by** an independent test of the earlier audit's leads (model-run), as the remainder of [K12](k12-partial-recovery-source.md).

**Symptom.** One write of 4 MiB was present in part, and `volume verify` passed. The command had warned only of lost writes.

**Cause.** A block copy overwrites the image in the order of offsets, and its steps do not end where writes do.

**Fix.** Nodes report an unfinished copy, and the command refuses such a source. A complete replica is preferred, and `--discard-replicas-on` selects an older one. If there is none, no state without a torn write exists: the copy has
overwritten the older bytes, and the rest of the write was only on the lost disks. The operator can then still save all other data, with `--accept-torn-writes`.

| Rejected, by reasoning | Why |
| --- | --- |
| Mark the torn write as damaged | The replica does not know where it ends. Marking all that the copy has not reached would destroy the intact older data there |
| End each step of a copy at the boundary of a write | The source's image has only one `seq` for each 16 KiB, and overlapping writes leave no common boundary |

**The two single observations.**

- A clone gave zeros, because the survivor was the member that had missed its creation. The plan now says that this source has no data, and that the chunk becomes empty. The remedy is to clone the snapshot again.
- A half-imported volume opened, because the survivor had missed the end of a finished import. That is unchanged: those are acknowledged writes, whose loss the operator has accepted, and the plan lists the deletion of the imported snapshot, so
  no incremental import applies. Restoring the guard would leave deletion as the only way to unlock the volume.

**Cost.** One more refusal that needs the operator's decision. A chunkserver of 0.3.0 does not report its copy.

**Test.** `test_forced_recovery_from_partial_replica_tears_write`, which now accepts the refusal.
