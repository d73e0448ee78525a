# K145: a write that was too large failed the whole mount

**Found by** an independent test (model-run) of the fix for [K67](k67-mapped-page-dropped.md).

**Symptom.** A write across the size limit of an `-shm` file gave `EFBIG`, and every later call `EIO`.

**Cause.** Any error of a write within such a file counted as a lost page.

**Fix.** Only `ENOSPC` does. A page that the kernel writes back is within the file, and `EIO` means that the mount has failed already.

**Cost.** None.

**Test.** `test_refused_write_fails_whole_mount` fails without the fix.
