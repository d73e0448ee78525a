# K14: a false end of file on a reader (partly fixed)

**Found by** the project's manual, and an independent test of the mount (model-run).

**Symptom.** A `pread` with `O_DIRECT` missed synced data after a truncation, beside `fstat` calls.

**Cause.** The first reply after a truncation did not raise the kernel's size, and the kernel discards a reply that another update
overlaps.

**Fix.** The mount tracks a lower bound of the kernel's size of each open file. Replies lower it, and any reply with a larger size
is preceded by a notification.

**Open.** Calls that [end at the kernel's size without a request](filesystem-kernel-cache.md) still lag by 40 ms. Holding that
size at the maximum would turn them into requests. But `SEEK_END` returns the same field, so it would have to fall and rise again
around a call whose end the mount cannot see.

On a busy machine, `test_direct_read_misses_synced_data` also still got one false end of file in 11,001 reads, against 5 in 41
before the fix. The cause is unknown, and that test is marked again.

**Cost.** A notification at a file's first `open`, and at a `stat` of an open file that has grown.

**Tests.** `test_direct_read_misses_synced_data`. `test_reader_size_lags` and `test_reader_false_end_of_file` are expected to
fail.
