# K73: `EINVAL` and `ESTALE` on a reader (open)

**Found by** an independent test of the mount (model-run).

**Cause.** The kernel continues a short direct read through the page cache, which a reader refuses. And an `open` is three requests, between
which the writer can delete the file.

**Why it is open.** These options were considered, and none was built:

| Option | Objection |
| --- | --- |
| `FOPEN_DIRECT_IO` for files with `O_DIRECT` | Direct AIO would end at the kernel's size: a wrong answer instead of an error |
| Answering that read with no bytes | The kernel keeps a page of zeros, and returns it if the size rises meanwhile |
| Opening the file as of its lookup | The first read then gives `ESTALE`, without the kernel's retry. Keeping the bytes needs a writer that waits for its readers |

**Tests.** `test_direct_read_fails_beside_truncation` and `test_replaced_name_gives_estale` are expected to fail.
