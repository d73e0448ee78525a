# K14: a false end of file on a reader (partly fixed)

**Found by** the project's manual, and an independent test of the mount (model-run).

**Symptom.** A `pread` with `O_DIRECT` missed synced data after a truncation, beside `fstat` calls.

**Cause.** The first reply after a truncation did not raise the kernel's size, and the kernel discards a reply that another update
overlaps.

**Fix.** The mount tracks bounds of the kernel's size of each file, and a reply with a larger size is preceded by a notification. That left one
false end of file in 11,001 reads: a notification that changes no size discards no reply, so an older, smaller one could still be applied. An
invalidation now precedes it.

**Open.** `filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` end at the kernel's size without a request, so those calls lag by
40 ms. In Linux 6.1 that leaves `copy_file_range` and direct AIO.

A prototype held that size at 2 PiB, made the kernel discard the replies to `stat`, which still returns their values, and gave the true size only to
`SEEK_END`. It passed both open tests, and was worse:

| Call | Result |
| --- | --- |
| `SEEK_END`, an append and sync, then `sendfile` | A false end of file in 20 of 20 |
| `SEEK_END` beside four processes that call `fstat` | Wrong in 566 of 5,000 |
| `statx` with `AT_STATX_DONT_SYNC` | 2 PiB |

No variant can be exact. `fuse_file_llseek` returns the same field after the reply, so it must hold the true size until that call has ended, and the
caller's next call can precede any notification. That leaves refusing `SEEK_END`, which PostgreSQL and `tail` need, or a writer whose syncs wait for its readers.

**Cost.** Two notifications at a file's first `open`, and at a `stat` of an open file that has grown.

**Tests.** `test_direct_read_misses_synced_data`. `test_reader_size_lags` and `test_reader_false_end_of_file` are expected to
fail.
