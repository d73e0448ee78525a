# K818: reads returned the bytes of a refused write

**Found by** an independent test of the mount (model-run), on Linux 7.3. Linux 6.1 and 6.12 were not affected.

**Symptom.** After `fcntl` had cleared the `O_DIRECT` of `open` and a write had been refused, `pread` and `sendfile` returned its bytes.

**Cause.** The kernel marks a write's whole pages valid before it sends the request, and this one keeps them after an error. The mount dropped them only after its checks.

**Fix.** It drops them first, on a reader too. Size notifications now have their own thread: one can wait for the partial page that the write has locked, so a shared thread would deadlock.

**K855.** While the request is in progress, those pages are valid on every kernel, and a concurrent read gets them without a request. The guard now refuses
every read through the page cache. That includes one at the end of the file, which returned 0. Without the guard, the bug remains.
Its test pauses the mount from before the write until after the read, so the mount's only choice seemed to be its reply to `open`. With `FOPEN_DIRECT_IO` there, a reader's direct AIO
[ends at an old size](k14-reader-end-of-file.md), and a writer on Linux 6.1 or 6.12 would have to refuse all io_uring calls with `O_DIRECT`. So that was not built.

An independent check (model-run) refuted that argument for a reader with a prototype, on Linux 6.1 and 7.3. A write begins with a request for the size of `security.capability`. If the file system reports the attribute and refuses its removal, the write fails before any page is valid.

**Fix for a reader.** It does that for an inode with a writable open file that lacks `FOPEN_DIRECT_IO`. The child that [drains writes](k810-writes-across-promotion.md) is exempt, because its `chown` must reach the mount.
The prototype seemed to show programs an attribute that does not exist. But for `getxattr` the kernel always asks for the value too, and returns that request's `ENODATA`.

**Cost.** A refused write of such a file takes three requests instead of two, and a reader searches its open files at each request for that size. Not measured.

**Left.** A writer cannot use that request, which has no offset or length. It gets the same one for a write that it must accept, such as the last block of `dd oflag=direct`, and for the first half of a page that it must refuse.
The read then sends no request. A write that began on a reader at its promotion is in the same position.

**Wrong guess.** That the pages also outlast a writer that is killed before the mount has received its request. The next read gave `EINVAL`.

**Tests.** `test_cleared_direct_flag.py`, in which `test_pending_write_is_read_from_page_cache_of_reader` fails without the reader's fix, and the writer's test is an expected failure. Also `test_pending_write_is_not_read_from_page_cache` for the guard.
