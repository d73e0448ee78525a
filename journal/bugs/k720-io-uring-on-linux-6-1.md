# K720: on Linux 6.1, io_uring lost confirmed writes after `fcntl(O_DIRECT)`

**Found by** an independent test of the external specifications (model-run), in a guest with Debian 12's default kernel.

**Symptom.** Three writes at the file position succeeded, and the file held only the last. A write of 3 MiB with 1.5 MiB free returned 3 MiB. A read of a file of 10 bytes returned 1,280.

**Cause.** The mount must refuse these calls ([K199](k199-io-uring-file-position.md)), and recognized one in the submitting thread by the `FUSE_POLL` before it. Linux 6.1 sends none:
`__io_file_supports_nowait` accepts the file, so `__io_read` and `io_write` transfer at once. All development had run on later kernels.

**Fix.** On a file whose io_uring calls are unsafe, the mount reads the caller's system call before each transfer that could run in a submitter, on every kernel.
The call must explain the request: by its direction, and by its range or the inode of its descriptor. The probe also records whether the kernel polls. If it does not, a caller whose system call is hidden counts as unknown.
If the probe cannot run, the version decides: the first fix assumed no poll then, and refused every read of a mount without ptrace access (`test_reader_cannot_reload_attributes`).

| Rejected | Why |
| --- | --- |
| Reading the system call only where the probe sees no poll | By the source, Linux 6.12 also omits the poll for a file that had `O_NONBLOCK` when it was registered, and a passthrough request does not show what `fcntl` has set |
| Accepting any call of the `read` and `write` families, as before | io_uring starts a linked request when any system call returns, such as a `write` to a pipe |

**K850.** A request that io_uring starts at the end of `io_submit`, of a splice, or of a call in the same direction on the same file still passed, and a new test lost a write that way.
Where no poll would show it, the mount now also looks for io_uring in `/proc/TID/stack`. Only root may read that, so other users' mounts need [another rule](k850-linked-write-without-root.md).
To them, a loop of `write` calls shows the same request, system call, position and I/O counters.

**Cost.** One to three reads of `/proc` for each such transfer, and a wait until the caller sleeps. On Linux 6.1 that is only after `fcntl(O_DIRECT)`; on 6.12 also for a reader with passthrough. Not measured.
On 6.1, such a descriptor gives `EINVAL` to a 32-bit program, or if the mount lacks ptrace access.

**Tests.** `test_stable_kernel.py`, which boots Linux 6.1. The guard's tests now run on it too.
