# K944: beside refused truncations, a reader checked a file's old mode

**Found by** an independent test of the clients (model-run). A variant of [K721](k721-refused-writes.md).

**Symptom.** While a process on a reader repeated a refused `ftruncate`, another user read the file there after `chmod 600`.

**Cause.** When the child's reload fails, the mount lets the caller's own reply carry the new mode. The kernel discards replies from the start of a truncation, which the mount learns of only afterwards.

**Fix.** A caller's reply no longer counts for a file's mode or owner if the file is open for writing, or has had a refused truncation since the last reload by a child. Such a call gets `ESTALE` until a child has confirmed the kernel's copy.
`SEEK_END` still lowers the size that way, because it holds the inode's lock.

| Rejected, not built | Why |
| --- | --- |
| Checking the mode in the mount's `open` | It needs the caller's groups and capabilities, and leaves `access` and the false `EACCES` |
| A child that takes the inode's lock, with `chown` | `lseek` holds that lock while it waits for the reload |

**Cost.** If the reader cannot reach its mount point, such a file gives `ESTALE` after a `chmod` or `chown`, until it is closed or the kernel drops it.

**Test.** `test_mode_is_enforced_beside_refused_truncations`.

## The first truncation

That fix left a file's first `truncate` by its path, which was thought to need a preemption at one instruction. A lease makes it wait after its access check for as long as its holder likes.
With that, and a caller that `SCHED_DEADLINE` delays, another user opened a file of mode 600 on a reader that could not reach its mount point (model-run).

**Fix.** The kernel asks for `security.capability` before each truncation, after any wait for a lease, unless the mount has once answered `ENOSYS`. A reader now answers `EOPNOTSUPP`, which callers got before too.
That request announces the truncation. Until the thread's next request, no caller's reply counts for the file's mode. If such a reply is already on its way, the request waits until that caller has run.

| Rejected, not built | Why |
| --- | --- |
| Refusing an `open` that follows the truncation's request | It leaves `access`, and a truncation that is preempted before its request |
| Looking in `/proc` for threads in `truncate` | Reading the system call of a thread that may be in `execve` can deadlock the mount |

**Cost.** On a reader, each `getxattr`, as by `ls -l`, is now a request without a volume read. So is the one before a refused truncation, `chown` or write. Not measured.

**Test.** `test_first_truncation_discards_new_mode`, which fails without the fix for `open` and for `access`.

**A later test.** An independent test of the clients (model-run) checked modes and sizes 6,625 times beside five kinds of refused call, with and without passthrough, and found no fault.
