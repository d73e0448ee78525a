# K15: a long `writev` tore a page, and directory locks are local (partly fixed)

**Found by** the project's manual.

**Symptom.** 966 of 2,000 reads saw a torn page beside a `pwritev` of 512 buffers. Two mounts held one exclusive lock on a directory.

**Cause.** A FUSE request holds 256 memory pages, and each buffer takes at least one, so `fuse_direct_io` splits the call. The first part looks like
a complete short write, and with `O_DSYNC` must be durable before the second is sent. So the protocol alone allows no fix.

**Fix.** For a request that could start a page, the mount reads `/proc/TID/syscall`. If that is a `writev` of exactly one page at this offset, it
reads the page with `process_vm_readv` and writes it whole. The later parts then change nothing, so no state spans requests.

| Rejected | Why |
| --- | --- |
| Refusing the call | A logger whose lines happen to fill a page would get an error |
| Holding the first part back | If the rest never comes, a killed caller needs it dropped, and one with a bad buffer needs it stored |
| Counting the request's pages through `splice` | The kernel copies user pages into full pipe buffers |
| `fs.fuse.max_pages_limit` | A setting of the whole machine, which Linux 6.1 and 6.12 lack |

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
The mount cannot see the buffers of AIO, io_uring or `splice`, the offset of an append, or a caller that it may not trace. And
`fuse_dir_operations` has neither `flock` nor `lock`, so the kernel grants a directory's lock without a request. Refusing it would mean refusing `opendir`.

**Cost.** One read of `/proc` for each aligned write of under 16 KiB, and a wait until its caller sleeps. On a machine with twice as many runnable threads as
cores, that was within the noise: three alternating runs of `bench/database_load.py` on tmpfs, with 4 clients, gave PostgreSQL 4,111 to 9,000 commits/s
before and 4,797 to 8,576 after. It was not measured on an idle machine.

**Tests.** `test_vectored_write_tears_page` and `test_vectored_write_changes_only_its_range`. `test_directory_lock_is_local`, which was the second
half of the former, was expected to fail in 0.2.0.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
