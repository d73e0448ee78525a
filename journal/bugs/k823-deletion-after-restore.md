# K823: After a restore, `volume delete` without `--force` deleted the volume of a paused writer

**Found by** an independent test of the operator's tools (model-run).

**Cause.** The deletion trusted the backup's list of open writers, which lacks every writer that opened later.

**Fix.** Such a writer has fenced the chunks. Until a writer has opened and closed a restored volume, its deletion asks the first chunk for its writer epoch. It needs `--force`
if that exceeds the last closed writer's, or if the chunk does not answer.

| Rejected | Why |
| --- | --- |
| Every restored volume needs `--force` | Operators would learn to pass it always |

**Cost.** A writer that closed between the backup and the restore looks like a paused one, so its volume needs `--force`. So does a restored volume whose last writer closed under controllers of 0.3.0.

**Test.** `test_restore_forgets_paused_writer`, and `test_restored_volume_without_later_writer_is_deleted` for the deletions that must still succeed.
