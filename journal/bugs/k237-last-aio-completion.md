# K237: the last AIO completion deadlocked a writer's mount

**Found by** an independent test of the mount (model-run).

**Symptom.** After a lazy unmount, a process closed a file with a write in flight. The mount never exited, even after `SIGKILL`.

**Cause.** Since [K198](k198-io-uring-short-read.md), the kernel drops an AIO request's reference to its file in the thread that replies. As the last user, the loop thread unmounted,
and waited for its own reply to `FUSE_DESTROY`. In kernels without commit 26e5c67deb2e, the source shows the same wait for `FUSE_RELEASE`, which needs no unmount.

**Fix.** `close` keeps its own reference until its process's earlier requests have replies, or for 1 s. Another thread sends any reply that can still follow a close: after that timeout, or if
the closing thread is not the caller. If that thread unmounts, it gets its reply at once, and the mount syncs afterwards.

| Rejected | Why |
| --- | --- |
| `FUSE_ASYNC_DIO` off again | K198 is a wrong answer in plain use |
| Every reply from another thread | A thread switch in each commit |
| No wait in `close` | A mount that is killed between that thread's request and the loop's reply needs an abort of its connection. With the wait, that instant also takes an outage, or a close during another thread's `io_submit` |
| No timeout in `close` | The call cannot be killed |

**Cost.** A thread start for each read and write of a descriptor whose duplicate was closed by another thread of the process, or outside the mount's PID namespace.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
That instant remains, and `test_kill_during_last_aio_completion_hangs_mount` was expected to fail in 0.2.0. A descriptor table of its own, as for [K245](k245-blocked-proc-read.md), does not help the replying thread:
it needs `/dev/fuse` for its `writev`, and blocks before that call returns.

**Tests.** `test_last_aio_completion_deadlocks_unmount` and `test_close_during_aio_submission_deadlocks_unmount`.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
