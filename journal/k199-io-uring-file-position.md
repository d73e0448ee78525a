# K199: io_uring does not advance the file position (open)

**Found by** the analysis of [K198](k198-io-uring-short-read.md).

**Symptom.** Two writes with the offset -1 both succeeded, and the file held only the second. Reads repeat in the same way, on both kinds of mount.

**Cause.** With `FOPEN_DIRECT_IO`, `fuse_direct_read_iter` and `fuse_direct_write_iter` pass an asynchronous call to `fuse_direct_IO`, which advances only a copy of `ki_pos`. io_uring
stores the unchanged value as the position. In the source of Linux 6.1 and 6.12, only calls with `O_DIRECT` take that path. On 7.3, all did.

| Attempt | Result |
| --- | --- |
| `FUSE_ASYNC_DIO` on, and off | The position stayed 0 with both |
| No `FOPEN_DIRECT_IO` | [Tears pages](filesystem-kernel-cache.md), and a reader would cache them |
| Refusing the call, or setting the caller's position | Not built: its request equals that of a call with an explicit offset |

**Test.** `test_io_uring_keeps_file_position` is expected to fail on such a kernel.
