# K236: waiting opens deadlocked a reader, or delayed its exit

**Found by** an independent test of the mount (model-run).

**Symptom.** 1,500 threads outside a reader's PID namespace opened a file, and the mount never answered again. With eight, `SIGTERM` took 30 s.

**Cause.** With [passthrough](k14-reader-end-of-file.md), such opens wait for the previous one's second request. They counted as active, and the mount
received nothing above 1,016 active requests, or while it waited for them at a stop.

**Fix.** A waiting open does not count at a stop. The limit now covers only the buffers of reads and writes, which are freed without a further request.

**Cost.** None measured.

**Tests.** `test_concurrent_opens_deadlock_reader` and `test_waiting_open_delays_reader_exit`.
