# K432: appends through a reader's `O_RDWR` descriptor give `EFBIG` after a promotion (open)

**Cause.** That open has passthrough, which cannot be withdrawn. The kernel starts an append at the end of the backing file, at 2 PiB.

**Why it stays.** [Two other ways](../filesystem-readers.md) gave wrong answers. Without passthrough for such opens, `sendfile` reported a false end of file. Serving the append at the real end would, by the kernel's source, set the position and the size to over 2 PiB.
One backing file for each inode was not built. A new `open` of the file works.

**Test.** `test_append_fails_after_promotion`, an expected failure.
