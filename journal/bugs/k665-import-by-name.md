# K665: an import reported success for a snapshot of mostly zeros

**Found by** an independent test of backups (model-run).

**How it showed.** A stalled import of a deleted volume took its snapshot in the next volume of that name, halfway through a second import. The second then found that identity, and exited with 0.

**Cause.** The request named the volume by name, and the leader compared only writer epochs. It answered for an existing identity before it checked the import.

**Fix.** Every request of an import or export names the volume's ID. Those that change it also carry the guard's identity and the writer epoch, which `CheckImportClaim` checks first. The same check refuses an administrator's resize during an import. A volume that an import creates is locked from its creation.

**Cost.** The controllers refuse an import of 0.3.0, and an import refuses controllers of 0.3.0.

**Tests.** `test_stalled_import_of_deleted_volume_leaves_new_volume_alone`, `ImportClaimTest`.
