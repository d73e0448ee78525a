# K895: a cancelled import lacks the space for its base (open)

**Found by** a review of [K671](k671-import-fills-disk.md)'s fix (model-run).

**Cause.** A cancellation copies the changed ranges from the guard snapshot into the volume, which needs their size again. No space is kept for that. The data is intact, and the base snapshot stays readable.

| Considered, not built | Obstacle |
| --- | --- |
| Unlock the volume without the copy | It would read as neither snapshot |
| Reserve the space when the import starts | Disks have no reservations for a volume, and the stream's ranges are known only at its end |
| Drop the volume's layer above the guard | It needs a new record type, and so a new log format |

**Test.** `test_cancelled_import_lacks_space_for_base` is expected to fail.
