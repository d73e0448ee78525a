# K810 and K811: a write that spanned a promotion used an earlier size

**Found by** an independent test of the mount (model-run).

**Symptom.** A standby repeated a write until its mount was promoted. With `O_APPEND`, its record replaced bytes that the old writer had synced (K810).
With `O_DIRECT` beyond the end of the file, the write was refused, and the old writer's last bytes then became zeros (K811).

**Cause.** The kernel reads its own size of a file before it sends a request: for an append's offset, and in `fuse_do_truncate`, which follows a failed extending direct write.
The mount accepted requests as soon as the kernel's sizes were exact, including those that had been prepared before.

**Fix.** Both steps run under the inode's lock. So once a size is exact, a child process takes that lock, with `chown(path, -1, -1)`. That call needs no permission and no open, and its `FUSE_SETATTR`
proves to the mount that the lock was released. It does so only for the files that are open for writing, and whose size has changed since the kernel looked them up.

A write can hold the lock without limit, as in a page fault. After 1 to 2 s the promotion goes on, and only that file's changes get `EROFS` until the child has the lock.

**Rejected.**

| Option | Why |
| --- | --- |
| Comparing the first append's offset with the size, as the fix of K721 did | The request does not show `RWF_APPEND`, and it leaves K811 |
| Recognizing the truncation | It has the same fields as `ftruncate` |
| `FUSE_NOTIFY_INVAL_ENTRY` with the file as the parent, for its lock | It would rely on the order of a lock and a type check, and a blocked thread outlasts a kill of the mount. Not built |

**Cost.** One fork and a few requests for each such file. With 128 of them, each with a thread that repeated a write every millisecond, `cleat promote` took 0.5 to 3.4 s
in 8 runs, on 32 cores with a load average of 80. There is no figure without the fix. A promotion fails if the child cannot reach the mount point, as it already did for a truncated file.

**Tests.** `test_writes_across_promotion.py`, and `test_promotion_in_guest.py` on Linux 6.1 and 6.12.
