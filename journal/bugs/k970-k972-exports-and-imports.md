# K970 to K972: Unreported export errors, and an import beside a forgotten writer

**Found by** a reading of the code (model-run). Each test then failed on the unchanged programs.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K970 | `snapshot export - > FILE` succeeded on a disk that could not store the file | Only a named file was synced, and `fclose` was not checked | Both are done for any output |
| K971 | Two `inspect --export` of different nodes into one directory both succeeded, and wrote one file | Both found the directory empty | The check and the export hold a lock on the directory |
| K972 | After a metadata restore, an import fenced a paused writer | The guard trusted the backup's list of writers, as in [K823](k823-deletion-after-restore.md) | It makes the same query as a deletion |

**Cost.** After a restore, a writer that has closed since the backup looks like a paused one. The volume must then be opened and closed as a writer before an import.

**Tests.** `test_export_to_standard_output_ignores_write_error`, `test_concurrent_exports_share_directory`, `test_import_fences_writer_that_restore_forgot`. With only the lock removed, the second failed in 10 of 10 runs.

**A lead without a bug.** A repair clears `Layer::is_updating` of a half-merged layer. The flag has two uses. The repair has itself synced and recounted the file, which is the first.
The second only makes that merge come first, and no merge reads a hidden block (Y6), so any order is safe. This is by reading only.
