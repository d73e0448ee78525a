# K14: a false end of file on a reader (partly fixed)

**Found by** the project's manual, and an independent test of the mount (model-run).

**Symptom.** A `pread` with `O_DIRECT` missed synced data after a truncation, beside `fstat` calls.

**Cause.** The first reply after a truncation did not raise the kernel's size, and the kernel discards a reply that another update
overlaps.

**Fix.** The mount tracks bounds of the kernel's size of each file, and a reply with a larger size is preceded by a notification. That left one
false end of file in 11,001 reads: a notification that changes no size discards no reply, so an older, smaller one could still be applied. An
invalidation now precedes it.

**The other calls.** `filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` end at the kernel's size without a request, so those calls lag by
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

Reporting the true size only for `SEEK_END` cannot even be made safe cheaply: the notification that raises it again can discard the next `SEEK_END`'s reply, so each would need a
[reload](k73-reader-errors.md).

**Fix for those calls.** One field cannot hold both sizes, but two inodes can. With FUSE passthrough, reads and splices use a backing file, while `stat` and `SEEK_END` use
the mount's inode. The backing file is the root of a second, unattached FUSE connection to the same process, and has 2 PiB. The kernel refuses one on the mount's own connection with `ELOOP`.

| Choice | Why |
| --- | --- |
| One backing file for all files | Opening one for each would be a request of the process to itself, which hangs its exit after `SIGKILL`. No page is ever loaded, so they share no data |
| The thread ID links an `open` to the kernel's open of the backing file | That request has no other identity. Callers outside the PID namespace all have 0, and open one at a time |
| The reply to `FUSE_INIT` is edited in libfuse's write hook | libfuse 3.14 has no passthrough |

**Open.** Passthrough needs `CAP_SYS_ADMIN` and a kernel that takes an `O_PATH` descriptor. It was read in the source of Linux 6.12.124, and tested on 7.3.
`generic_copy_file_checks` always uses the mount's inode, and `vfs_copy_file_range` returns 0 before it calls the file system, so implementing `FUSE_COPY_FILE_RANGE` cannot help.
A target that is not on FUSE gets `EXDEV` before that. An independent test of the mount (model-run) found that `FIONREAD` lags too: for a regular file, `do_vfs_ioctl` answers it from that inode.

**Cost.** Two notifications at a file's first `open`, and at a `stat` of an open file that has grown. With passthrough, `open` and `close` each take one more request, without a volume read.
Where `sendfile` gives `EINVAL`, it now does so at the end of a file too. By the source, a 32-bit `open` without `O_LARGEFILE` fails.

**Tests.** `test_direct_read_misses_synced_data`, `test_reader_size_lags`, `test_reader_false_end_of_file` and `test_passthrough_*`. The `no-passthrough`, `ioctl` and
`copy-file-range` variants of the second and third are expected to fail.
