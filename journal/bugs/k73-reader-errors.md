# K73: `EINVAL` and `ESTALE` on a reader (partly fixed)

**Found by** an independent test of the mount (model-run).

**Symptom.** A direct read beside a truncation gave `EINVAL`, and an `open` of a name that always exists gave `ESTALE`.

**Cause.** If its own size is larger, the kernel repeats an empty direct read through the page cache, which a reader refuses. And an `open` is three
requests, between which the writer could delete the file.

**Fix.** Only a reply lowers the kernel's size. So before an empty reply, the mount has a child process `stat` the inode, under a name that only
that child can look up. It then raises the size no earlier than the reading thread's next request, or 1 s. The same reload precedes a reply with
attributes after a truncation or a change of mode, which also made `SEEK_END` exact.

The writer keeps an inode for 2 s after a rename has replaced it, unless it needs the space. The kernel repeats an `open` once, so only two such
delays in a row still fail.

| Rejected | Why |
| --- | --- |
| `FOPEN_DIRECT_IO` for files with `O_DIRECT` | Direct AIO would end at the kernel's size: a wrong answer instead of an error |
| Answering the repeated read with no bytes | The kernel keeps a page of zeros, and returns it if the size rises meanwhile |
| Opening the file as of its lookup | The first read then gives `ESTALE`, without the kernel's retry |
| A reload before the reply to a lookup, as first built | That caller can hold the directory's lock, which the child needs |

**Cost.** A process start for each truncation of an open file that a reader sees. A `stat` can wait for 1 s after another thread's read met a truncation.

**Without a reload.** It needs the path of the mount point and search permission, as an independent test (model-run) found. A descriptor of the root, or of its
parent directory, would keep a mount busy. So the caller then does the reload: the mount replies only if no notification has followed that thread's previous reply, and no other thread has
a reply with other values. Otherwise it discards those replies and gives `ESTALE`, and the repeated call meets the condition. That costs an error where the earlier value was only possible.

**A thread that does not run.** Both waits ended after 1 s, so a `SEEK_END` whose thread was throttled for 3 s returned 1,000 for a file of 10 or 20 bytes (`test_starved_thread_gets_stale_size`).
They now also last until `/proc` shows that the thread sleeps or has used 2 ms of CPU time, and so does the wait for a lookup of a moved directory, which has no test. The reader's other updates wait meanwhile.

**Open.** With [passthrough](k14-reader-end-of-file.md), no read depends on the size. Without it, the child now reloads through the reading thread's descriptor in `/proc`, which fixed the `renamed-parent-no-passthrough` variant.
If the mount cannot inspect the call either, a truncation between a direct read's two requests still gives `EINVAL`: no request follows whose reply could lower the size. The `private-root-no-ptrace` variant of
`test_reader_cannot_reload_attributes` is expected to fail.

**Tests.** That test, `test_direct_read_fails_beside_truncation`, `test_replaced_name_gives_estale`, `test_truncation_is_seen_beside_other_attribute_requests` and
`test_unreachable_reader_*`, of which only `discards_new_mode` fails reliably without the fix.
