# K1341: files stayed read-only after a promotion by `pfsd_mount`

**Found by** an independent test of the clients (model-run).

**Symptom.** A process mounted with `PFS_RD`, opened a file with `O_RDWR`, and mounted again with `PFS_RDWR`. Writes to that file gave `EROFS` for good.

**Cause.** Each `pfsd_mount` made an `Attachment` with its own write flag. Descriptors, and children that were forked earlier, kept the previous one.

**Fix.** A new attachment shares the flag of the read-only one that it replaces, if both use the same daemon. Reusing the attachment instead would keep a mount from recovering after a restart of the daemon.

**Cost.** None is known.

**Test.** `test_open_file_stays_read_only_after_promotion_by_mount` fails without the fix.
