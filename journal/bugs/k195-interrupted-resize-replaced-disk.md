# K195: one replaced disk made an uncreated chunk count as lost

**Found by** an independent test of the controller (model-run).

**Symptom.** etcd was lost between a resize and the creation of its chunk. After the restore, no writer could open the volume, because one disk had been replaced since the backup.

**Cause.** A chunk without any replica counted as lost if any disk was missing.

**Fix.** A chunk with a write is on two disks, so two must be missing. It costs nothing.

**Test.** `test_interrupted_resize_beside_replaced_disk`.
