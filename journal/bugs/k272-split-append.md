# K272: a vectored AIO append left zeros

**Found by** an independent test of the mount (model-run).

**Symptom.** A reader got zeros from a file that grew by AIO writes of 1,024 buffers. They stayed in the file after 82 of 100 kills of the appender.

**Cause.** Since [K198](k198-io-uring-short-read.md), the kernel sends all parts of such a call at once. One that could start a page waited for `/proc`, and the next passed it and zeroed the gap.
After a kill, only the earlier part failed.

**Fix.** A write also waits for the earlier writes to the gap that it would zero. If a gap remains and its caller has been killed, it fails too.
A second independent test (model-run) got zeros after `ENOSPC` for the first part. So a write that continues a failed append of its thread also gets that error, unless its call is synchronous, or the kernel has truncated the file since.

**Cost.** One read of `/proc` for each write that starts past the end of its file. Without ptrace access, a synchronous write at the end of a failed one can repeat its error for 1 s.

**Tests.** `test_split_append_leaves_zeros` and `test_failed_append_leaves_zeros`.
