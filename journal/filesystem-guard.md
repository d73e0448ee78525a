# A guard for the calls that reach no mount (K13, K14, K15)

## Problem

After [the strict mount](filesystem-strict-mount.md), these calls still gave wrong answers. In the source of Linux 6.12.124, each returns before any code that queues a FUSE request, which is
all that a mount receives. The test confirms it: they return while the mount's process is stopped. So no process of Cleat can see them.

| Call | The kernel's code | Hook before it | The guard's answer |
| --- | --- | --- | --- |
| `FIONREAD` | `do_vfs_ioctl` returns `i_size - f_pos` for a regular file, without `vfs_ioctl` | `file_ioctl`, `file_ioctl_compat` | `ENOTTY`, as for `FIOQSIZE` |
| `copy_file_range` | `generic_copy_file_checks` cuts the length to `i_size`, and `vfs_copy_file_range` returns 0 before it calls the file system | `file_permission` | `EXDEV` |
| `sendfile`, `splice` without `O_DIRECT` | `filemap_splice_read` stops at `i_size` before it loads a page | `file_permission` | `EINVAL` |
| AIO or io_uring on a file with `FOPEN_DIRECT_IO` | `fuse_direct_IO` returns 0 if the offset is at least `i_size` | `file_permission` | `EINVAL` at those offsets |
| A lock on a directory | `fuse_dir_operations` has neither `flock` nor `lock`, so the lock is local | `file_lock` | `ENOLCK` |

Nor can a mount keep `i_size` right: a reader learns of an append only by reading, and a fenced writer may be paused or dead.
[A size that is always too large](bugs/k14-reader-end-of-file.md) breaks `SEEK_END`.

## Decision

`cleat-guard` attaches BPF programs to those hooks. It also refuses `mmap` with `ENODEV`, where the kernel would otherwise send `SIGBUS` later.

| Choice | Alternative | Why |
| --- | --- | --- |
| A mount is recognized by its FUSE subtype | The prototype's table of device numbers and lease times | No registration, so no privilege for mounts, no unguarded interval, and no clock |
| The hooks are pinned, and the program exits | A daemon | Nothing can be killed or frozen together with a mount. A restart attaches the new hooks before it removes the old |
| Copies are refused at every offset, on the writer too | Only at the end of the file | Programs fall back to `read` only if the first call fails |
| Asynchronous reads are refused only at the end | All on such files | A database that sets `O_DIRECT` with `fcntl` keeps working. The hook lacks the offset, so a second program records it at `rw_verify_area` |
| A read is asynchronous if its offset is not on the stack | The system call's number | io_uring can start a read as any other call returns |
| Refusal | A sleeping hook that sends the mount a request through `bpf_get_file_xattr` | Not built. It could make sizes exact, but needs Linux 6.8, and helps neither locks nor `copy_file_range`, which reads the size first |

The package does not enable the service, because it hooks every read on the host.

For split pages, the package sets `fs.fuse.max_pages_limit` to 2,304. On Linux 7.3.11, an AIO write of 512 buffers tore 867 of 2,000 reads at 256, and none at 2,304. The kernels of Debian 12 lack the
setting, so CI cannot repeat that. There the first request has the fields of a complete short write, and the caller's buffer list is in the kernel.

## Cost

- Each read or write on the host runs two programs, which return after one comparison on other file systems. It was not measured: the guard ran only under emulation.
- An asynchronous read at the true end of a file fails too, unless `open` had `O_DIRECT` or the reader has passthrough.
- The guard does not tell kernels apart. Linux 6.12.124 gets splices and asynchronous reads wrong only after `fcntl` has changed `O_DIRECT`, but they are refused there without that too.
- The kernel skips a tracing program that is already running on the same CPU. With full preemption, an asynchronous read could therefore pass unchecked (K337, never observed).
  Security hooks are not skipped. So the first program now records synchronous reads too, and a read without a record fails with `EAGAIN` or `EINTR` if its thread is in `io_submit` or uses io_uring.
  The test detaches the first program. Rejected: `bpf_preempt_disable` runs only after the kernel has marked the program as running.

## Tests

`test_guard.py` boots Debian's Linux 6.12 in QEMU, with the cluster outside. Twelve forms of the calls, 32-bit ones included, report the end of a file that has grown, on a paused reader and a paused,
fenced writer. With the guard each is refused. Two mounts hold one directory's lock without it, and neither with it. tmpfs and another FUSE file system are unaffected, and `cp`, `tar`, SQLite and RocksDB work.

By hand: the same on Linux 7.3.11; the lock and application tests on 6.1; PostgreSQL and MariaDB under load on 6.12, which take 4.5 minutes each; and the unit's boot, reload and stop under systemd.

The first version ran the cluster in the guest too, where three idle etcd members took two cores. The kernel's package is only unpacked, since installing it builds an initial RAM disk in `/boot`.

With two emulated CPUs, attaching or detaching the hooks crashed the guest: it ran the breakpoint of the kernel's code patching at an address that held a no-op again. That points to a stale translation
in QEMU 7.2. In a loop of starts and stops beside a reader, 3 of 3 such guests crashed, and none of 3 with one CPU, or of 3 with both CPUs in one host thread. The test uses one CPU.
