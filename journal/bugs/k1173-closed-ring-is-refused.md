# K1173: a thread that had closed its ring got `EINVAL` (open)

**Found by** an independent test (model-run) of the fix for [K850's hidden ring](k850-linked-write-without-root.md#a-hidden-ring), of which it is a regression.

**Symptom.** On a guarded mount without root on Linux 6.1, a process probed for io_uring, closed the ring, and set `O_DIRECT` with `fcntl`. Its `pwritev` and `preadv` gave `EINVAL`. Linux 6.12 served them. No data was wrong.

**Cause.** The guard reports whether the thread has an io_uring context, which lasts until `execve`. The earlier search of the mappings found no ring in that process.

**No fix was built.** K850's fix stays, because that bug lost confirmed writes. A process that has closed and unmapped its ring can still have a linked request, if another process keeps the ring open, so neither descriptors nor mappings decide it.
A lead: the hook could test whether the context still lists a ring. That needs a proof, for each kernel, that no request outlives its entry.

`O_DIRECT` in `open` avoids the refusal, as does a mount by root.

**Test.** `test_thread_with_closed_ring_is_refused`, an expected failure.
