# K671: an import that filled a disk locked its volume

**Found by** an independent test of backups (model-run).

**How it showed.** The import timed out with "an import into the volume has not finished". Neither its cancellation nor a repetition worked, and the disks stayed full.

**Cause.** The revert needed a snapshot, which a full disk refuses, and that snapshot kept the partial data until the revert had ended. A write without space also waited for a read, which no chunk serves during an import.

**Fix.** The temporary snapshot is admitted on a full disk. The import lists its changes, deletes it, discards those ranges, and only then rewrites them from the guard. The write's check for a fence times out after 1 s.

**Failed attempt.** That alone left the volume locked if the import had overwritten data (2 of 2 attempts). A disk admits writes beyond its threshold by what its log holds, so the rewrite
lacked the last few MiB. Its last writes may now use half of the disks' reserve. A revert that still fails discards its partial copy, so that other volumes can write.

**Cost.** The list of changed ranges is in memory, at 24 bytes each. The rewritten ranges take space beside the base snapshot's, so the disks can stay full until you delete that or other data.
The rewrite needs as much space as the import has overwritten or discarded. If other volumes have taken it, the volume stays locked until it is free and you repeat the import.
Only a record that drops a chunk's newest layer would avoid that, and it needs a new log format.

**Tests.** `test_import_that_fills_disks_is_cancelled`, `test_overwriting_import_that_fills_disks_is_cancelled`.
