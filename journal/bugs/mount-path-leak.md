# A mount leaked libfuse's copy of its path

**Found by** LeakSanitizer, in the integration tests.

**Cause.** Only `fuse_session_unmount` frees the path, and the fix for [K68](k68-unmount-of-successor.md) omits that call once the directory no longer has this mount.

**Fix.** The mount then replaces the descriptor with one that reports `POLLERR`, for which that call unmounts nothing.

**Tests.** `tests/integration/test_filesystem_unmount.py`, with the `asan` preset.
