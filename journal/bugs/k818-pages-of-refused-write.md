# K818: reads returned the bytes of a refused write

**Found by** an independent test of the mount (model-run), on Linux 7.3. Linux 6.1 and 6.12 were not affected.

**Symptom.** After `fcntl` had cleared the `O_DIRECT` of `open` and a write had been refused, `pread` and `sendfile` returned its bytes.

**Cause.** The kernel marks a write's whole pages valid before it sends the request, and this one keeps them after an error. The mount dropped them only after its checks.

**Fix.** It drops them first, on a reader too. Size notifications now have their own thread: one can wait for the partial page that the write has locked, so a shared thread would deadlock.

**K855.** While the request is in progress, those pages are valid on every kernel, and a concurrent read gets them without a request. The guard now refuses
every read through the page cache. That includes one at the end of the file, which returned 0. Without the guard, the bug remains.
Its test pauses the mount from before the write until after the read, so the mount's only choice seemed to be its reply to `open`. With `FOPEN_DIRECT_IO` there, a reader's direct AIO
[ends at an old size](k14-reader-end-of-file.md), and a writer on Linux 6.1 or 6.12 would have to refuse all io_uring calls with `O_DIRECT`. So that was not built.
The test first used a reader. Since [K944's second fix](k944-mode-beside-refused-truncations.md), a write there begins with another request, at which a paused mount stops it. The bug remains on both, and that test now uses a writer.
`test_pending_write_is_read_from_page_cache_of_reader` shows it on a reader: a page fault in the write's buffer delays the write after that request, and the reader is paused then.

An independent check (model-run) refuted that argument with a prototype, on Linux 6.1 and 7.3. That request asks for `security.capability`. If the file system reports the attribute and refuses its removal, the write fails before any page is valid.
That was not built into Cleat. A writer cannot know at that request whether it will refuse the write, because it has no offset or length. A reader could use it, but a program that asks for the attribute's size sends the same request, and would be told of one that does not exist.

**Wrong guess.** That the pages also outlast a writer that is killed before the mount has received its request. The next read gave `EINVAL`.

**Tests.** `test_cleared_direct_flag.py`, and `test_pending_write_is_not_read_from_page_cache` for the guard.
