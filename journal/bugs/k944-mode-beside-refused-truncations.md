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

**Left.** With an unreachable mount point, the first `truncate` of a file by its path can still overlap one such reply. Its thread must be preempted between its own access check and its request, for two round trips of the other caller. That was not reproduced.

**Test.** `test_mode_is_enforced_beside_refused_truncations`.
