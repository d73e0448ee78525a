# K139: a write was acknowledged after its only payload was lost

**Found by** an independent test of the fix of [K43](k43-damaged-record-deleted-replica.md) (model-run).

**How it showed.** Only the primary had logged a write when all nodes were killed. One bit of the record flipped, and a backup lost its
disk. The client resent the write and got a success, but the range could not be read.

**Cause.** With a member lost, the primary passed the record on without its payload. That committed it, and the request table then
answered the resent write as a duplicate. The same rule could cost an acknowledged write if the lost member was only mounted late.

**Fix.** Only a forced recovery passes on such a record. It fences the writer, and no old member can return from it.

**Rejected.** Dropping the record: the lost member may have acknowledged it. Applying the resent write: a delayed copy of a completed
write looks the same, and could pass a later one.

**Cost.** If one member is lost, one lags, and the third has a damaged record that the lagging one lacks, the chunk waits for the lost
disk or for a forced recovery, as it did before K43's fix. The recovery now loses only that record, if the lagging member has no other.

**Tests.** `DamageTest.WriteWhoseOnlyRecordIsDamagedIsNotAcknowledged`, `DamageTest.DiskThatIsMountedLateRepairsDamagedRecord`. They replace
a test which asserted that such a chunk serves.
