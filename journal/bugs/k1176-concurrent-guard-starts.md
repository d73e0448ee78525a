# K1176: overlapping calls of `cleat-guard start` lost hooks

**Found by** an independent test of the guard (model-run), on Linux 6.1.

**Symptom.** After two overlapping starts, only some hooks were attached, although one call reported success. Without the hook that answers queries, every guarded mount [exited](k1130-mount-outlasts-guard.md).
Without another one, `status` and the mounts accepted the incomplete guard. systemd serializes its own jobs, so it took a direct call.

**Cause.** Both calls used one staging directory, and each removed the other's pins.

**Fix.** `start` and `stop` hold an exclusive `flock` on `/sys/fs/bpf`. Unlike a file in `/run`, that is common to all containers that share the pins. The kernel releases it if the process is killed.

**Cost.** A call waits, without a timeout, for any holder of that lock. Where the directory's mode is not systemd's 0700, that can be any user.

**Test.** `test_concurrent_commands_are_serialized`, in a guest.

## A killed `start`

The hook that answers queries was attached before three others. A first `start` that was killed in between left a guard that `status` and the mounts accepted, without the refusals of locks and mappings.

**Fix.** That hook is attached last, and removed first. If a killed call has left the only complete set in the staging directory, the next one moves it into place instead of removing it, so mounts keep their guard.

**Test.** `test_killed_start_leaves_no_incomplete_guard`, in a guest. It fails without the fix.

**A later test.** An independent test of the clients (model-run) overlapped starts and a stop beside 7,090 AIO reads in a guest, and each of its 3 rounds had all 10 hooks; that was before the fix for a killed `start`.
