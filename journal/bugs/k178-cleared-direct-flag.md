# K178: `EINVAL` on a reader after `O_DIRECT` is cleared (partly fixed)

**Found by** an independent test of databases on the mount (model-run).

**Cause.** A reader opens such a file without `FOPEN_DIRECT_IO`, so that the kernel asks for the size before each read. That choice cannot be changed
later. Without `O_DIRECT`, the kernel then reads through its page cache, which a reader refuses.

**Fix.** With [passthrough](k14-reader-end-of-file.md), every read is direct.

**Open.** Without it, both other choices turn the error into a wrong answer, so neither was built. With `FOPEN_DIRECT_IO`, direct AIO
[ends at an old size](k14-reader-end-of-file.md). A loaded page is served to `sendfile` and mappings after the writer has overwritten it.

**Test.** `test_reader_fails_after_clearing_direct_flag`, whose `no-passthrough` variant is expected to fail.
