# K13, K14, K15 and K302: mounts ran without the guard by default

**Found by** the project's own tests. [The guard](../filesystem-guard.md) ended these wrong answers, but a mount neither needed it nor knew of it.

**Symptom.** With the package's defaults, a reader or a fenced writer reported a false end of file, and two mounts held one directory's lock. A fenced mount raised its sizes by one byte, also with the guard.

**Cause.** Linux answers those calls without a request, so only a hook in the kernel can refuse them.

**Fix.** A mount asks the guard through an `ioctl` that the hooks intercept, and refuses to start without an answer. The unit and the mount helper start the guard, and the package reloads it.
A fenced mount raises no size while the guard answers. `allow_unguarded_mounts` permits the earlier behavior, and `cleat dev up` sets it.

| Rejected | Why |
| --- | --- |
| Probing with `FIONREAD` on the mount itself | That needs a served mount, whose open has already fenced the writer. It would also accept the hooks of 0.3.0 |
| Loading the hooks from `cleat mount` | A mount would need root, and change the whole host unasked |
| Deleting the size raise everywhere | A running, fenced mount without the guard would report a false end of file at once |

**Left.** All four bugs, and K722, K850 and K855, on a mount with that setting. A mount [does not outlast the guard](k1130-mount-outlasts-guard.md).
Without the guard, the mount receives the same requests in both histories of each row:

| Bug | Must be refused or corrected | Must succeed | Attempts |
| --- | --- | --- | --- |
| K13 | A paused mount is fenced, the file grows, and `copy_file_range` starts at the old end. No request is sent | The same call without a fence | [Raised sizes, a watchdog, a timed notification](k13-stale-pages.md) |
| K14 | The writer appends, and a paused reader's caller uses `FIONREAD`. No request is sent | The same call without the append | [A size of 2 PiB, passthrough](k14-reader-end-of-file.md) |
| K15 | A directory is opened on two mounts, and locked on both. The locks send no request | It is opened on both and listed | [Refusing `opendir`](k15-vectored-writes.md) was the only option |
| K15 | An AIO write of a page from 512 buffers, whose first request has half of it | An AIO write of that half | [Holding the first part back, and others](k15-vectored-writes.md) |
| K302 | A caller has applied its reply, is preempted, and reads the size after the raise | It has read the size before, and the raise must end K13's false end of file | [Raises by 2 PiB and by one byte](../filesystem-strict-mount.md#the-end-of-a-file-on-a-fenced-mount-k13-k302) |
| K722 | A hidden caller's write of 8 KiB is killed at its second memory page | It writes 4 KiB and exits | [Refusing short writes, waiting for the interrupt](k722-killed-unknown-caller.md) |
| K855 | A read meets the pages of a write that the paused mount has not received. It sends no request | No concurrent read | [`FOPEN_DIRECT_IO`](k818-pages-of-refused-write.md). This row holds only for a writer: a reader refuses the write at an earlier request |

**Cost.** A host without the BPF security module cannot mount by default. A client of 0.3.0 rejects the configuration that `cleat dev up` now writes.

**Tests.** `test_default_mount_needs_guard`, with the guard's other tests, on Linux 6.1 and 6.12. By hand, they also passed on both with two CPUs in one host thread.
