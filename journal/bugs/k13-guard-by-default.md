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

**Left.** All four bugs, on a mount with that setting, or after the guard is stopped. No process can see those calls.

**Cost.** A host without the BPF security module cannot mount by default. A client of 0.3.0 rejects the configuration that `cleat dev up` now writes.

**Tests.** `test_default_mount_needs_guard`, with the guard's other tests, on Linux 6.1 and 6.12. By hand, they also passed on both with two CPUs in one host thread.
