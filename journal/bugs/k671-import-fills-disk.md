# K671: an import that filled a disk locked its volume

**Found by** an independent test of backups (model-run).

**How it showed.** The import timed out with "an import into the volume has not finished". Neither its cancellation nor a repetition worked, and the disks stayed full.

**Cause.** The revert needed a snapshot, which a full disk refuses, and that snapshot kept the partial data until the revert had ended. A write without space also waited for a read, which no chunk serves during an import.

**Fix.** The temporary snapshot is admitted on a full disk. The import lists its changes, deletes it, discards those ranges, and only then rewrites them from the guard. The write's check for a fence times out after 1 s.

**Cost.** The list of changed ranges is in memory, at 24 bytes each. The rewrite needs as much space as the import has overwritten or discarded; if other volumes have taken that, repeat the import once it is free.

**Tests.** `test_import_that_fills_disks_is_cancelled`.
