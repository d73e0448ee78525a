# K132: a writer from before an upgrade or a restore was not protected from deletion

**Found by** an independent test (model-run) of the fix for [K6](k6-deletion-of-open-volume.md).

**Symptom.** The writer was paused for 32 s, and `volume delete` without `--force` destroyed its volume.

**Cause.** Only an open listed a writer in the volume's record.

**Fix.** A writer's report adds it to an empty list. A list that is not empty protects the volume already, and a late entry would let a fenced writer's close remove its successor.

**Cost.** One etcd transaction for each such writer.

**Test.** `test_delete_destroys_volume_opened_after_backup` fails without the fix.
