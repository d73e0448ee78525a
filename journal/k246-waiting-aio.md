# K246: waiting AIO blocked AIO on healthy chunks

**Found by** an independent test of the mount (model-run).

**Symptom.** While 300 AIO reads waited for an unavailable chunk, another process's write to a healthy one waited 18 s.

**Cause.** The reads held all of the kernel's 256 slots for background requests.

**Fix and cost.** As for [K240](k240-delayed-lock-release.md). Other calls now wait only behind 8,192 waiting reads and writes, or 1 GiB of them, which bounds the mount's memory.

**Open.** Behind 8,500 waiting reads, that write still waits for the whole outage. The kernel has one queue of requests, so the mount cannot receive one without those before it.

**Test.** `test_waiting_aio_reads_block_healthy_chunk`, whose `above-limit` variant is expected to fail.
