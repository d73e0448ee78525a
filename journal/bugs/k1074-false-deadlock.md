# K1074: `F_OFD_SETLKW` gave a false `EDEADLK` (partly fixed)

**Found by** an independent test of the clients (model-run).

**Cause.** The mount searched for deadlocks among all `fcntl` locks. Linux skips those of open file descriptions, because any thread may release one. A FUSE request does not say which kind it is.

**Fix.** Before a request waits, the mount reads its command from `/proc`. The search skips the waits of `F_OFD_SETLKW`.

**Left.** If the mount cannot inspect the caller, a cycle of two processes and one of two open files send the same requests. It still reports a deadlock there, because the first would otherwise hang.

**Test.** `test_open_file_description_lock_gives_false_deadlock`, whose variant `hidden` is an expected failure.

**A later test.** An independent test of the clients (model-run) compared 100,000 non-blocking POSIX, OFD and `flock` calls with tmpfs, and ran 3,000 calls of `execve` beside a wait, without a fault; it found [K1223](k1223-missed-deadlock.md) with blocking calls.
