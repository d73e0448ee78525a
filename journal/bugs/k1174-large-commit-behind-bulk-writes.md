# K1174: a commit of over 64 KiB waited behind bulk writes

**Found by** an independent test of the file system's fixes (model-run). A regression of [K1075's fix](k1075-queued-writes-on-full-disks.md), which was never released.

**Symptom.** Beside 40 threads that wrote 1 MiB each under a limit of 20 MiB/s, a commit of 128 KiB in the file daemon took 456 ms instead of 12 ms.

**Cause.** Only writes of up to 64 KiB could use the queue's last reserve, although a commit may have 128 KiB. A larger one waited behind all waiting bulk writes.

**Fix.** Writes of up to 128 KiB use that reserve, which now has 4 MiB instead of 16 MiB. So a writer queues about 36 MiB at most, with any number of threads. Before, 256 threads with 64 KiB each could still reach K1075's 48 MiB.

**Cost.** Beside 32 MiB of bulk writes, only 24 to 32 commits of 128 KiB are in progress at once. Further ones wait, and so do truncations and punches.

**Test.** `FileSystemTest.LargestCommitsPassBulkWritesAndFitTheReserveOfFullDisks`.

**A later test.** An independent test of the clients (model-run) made 100 commits of 8 to 128 KiB beside 44 bulk writers, through the file daemon and a mount, and none took over 23 ms.
