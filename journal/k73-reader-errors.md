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

**Open.** The reload needs the path of the mount point and search permission, and `EINVAL` remains without them. A descriptor of the root would keep the mount busy.
`test_reader_cannot_reload_attributes` shows two such cases, which an independent test (model-run) found.

**Tests.** `test_direct_read_fails_beside_truncation`, `test_replaced_name_gives_estale` and `test_truncation_is_seen_beside_other_attribute_requests`.
