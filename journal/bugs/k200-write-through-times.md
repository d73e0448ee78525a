# K200: write-through mode lost a modification time

**Found by** a review (model-run) of the suspicion that `FinishChange` confirms changes that are not durable.

**Symptom.** After an overwrite or a punched hole, a `syncfs` and a crash of the mount, a file had its new data and its old modification time.

**Cause.** Such a change leaves its times to `fsync`, `syncfs` or `close`. But a mount writes through because `syncfs` does not reach it.
Data, sizes, names and attributes were durable: each change registers with the inode that `FinishChange` syncs, and [K197](k197-killed-submitter.md) removed its early return.

**Fix.** In write-through mode, `FinishChange` syncs the times too.

**Cost.** In that mode, an overwrite takes a journal write beside its own.

**Test.** `test_write_through_loses_modification_time`.
