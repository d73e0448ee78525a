# K246: waiting AIO blocked AIO on healthy chunks

**Found by** an independent test of the mount (model-run).

**Symptom.** While 300 AIO reads waited for an unavailable chunk, another process's write to a healthy one waited 18 s.

**Cause.** The reads held all of the kernel's 256 slots for background requests.

**Fix and cost.** As for [K240](k240-delayed-lock-release.md). That left the mount's own limit: behind 8,500 waiting reads, the write still waited for the whole outage.
A read needs no buffer until it starts, so the mount now receives all reads, and starts up to 1 GiB of them. With 30,000 reads of 4 KiB waiting, it used 71% of a core and 194 MiB, and completed them 1.1 s after the outage.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
Behind 10,000 waiting writes, that write still waits. The kernel has one queue of requests, and a write arrives with its data. So the mount can only store it without limit, fail it, or stop receiving.
Reads keep a limit too, because one can hold data while it waits for another chunk.

**Test.** `test_waiting_aio_reads_block_healthy_chunk`, whose `writes` variant was expected to fail in 0.2.0.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
