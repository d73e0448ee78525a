# Where the main job's time goes

**This is not the full size.** The job has 600 machines, 4,000 volumes and 1.2 million writes/s, but only one virtual machine with 32 cores was available.
The largest run had 9 chunkservers, 60 volumes and 1,200 chunks, with the clients on the same cores. 2,000 writes/s for each server is the fleet's rate.
[120 separate machines](fleet-120.md) were last run with 0.3.0.

Each column is one run of 15 s of the database mix, with two verified reads for each write, at commit `2c096a2d` on an otherwise idle machine. The disk column has a real disk, and the others the reference profile.

```sh
bench/time_breakdown.py --rates 9000 18000 27000 --duration-s 15 --log-size 1GiB
bench/time_breakdown.py --chunkservers 3 --volumes 20 --working-set-mib 1024 --rates 6000 24000 36000 --duration-s 15
bench/time_breakdown.py --chunkservers 3 --volumes 20 --working-set-mib 1024 --rates 2000 --duration-s 15 --profile disk --directory /var/tmp
```

| Servers; writes/s | 9; 9,000 | **9; 18,000** | 9; 27,000 | 3; 6,000 | 3; 24,000 | 3; 36,000 | 3; 2,000, disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The limit:** p50; p99, ms | 0.20; 0.31 | 0.20; 0.31 | 0.20; 0.31 | 0.21; 0.38 | 0.21; 0.38 | 0.21; 0.38 | 0.12; 0.19 |
| **Commits:** p50; p99, ms | 0.26; 0.57 | 0.69; 8.0 | 1.7; 415 | 0.25; 0.54 | 0.27; 0.68 | 0.32; 0.86 | 0.36; 1.08 |
| Times the limit | 1.3; 1.8 | 3.4; 26 | 8.5; 1,300 | 1.2; 1.4 | 1.3; 1.8 | 1.6; 2.3 | 2.9; 5.7 |
| Pages: p50; p99, ms | 0.27; 0.42 | 0.75; 16 | 2.2; 77 | 0.25; 0.40 | 0.28; 1.8 | 0.31; 28 | 0.37; 1.08 |
| Reads: p50; p99, ms | 0.19; 0.34 | 0.56; 7.0 | 1.3; 41 | 0.18; 0.41 | 0.29; 0.55 | 0.33; 0.68 | 0.17; 0.62 |
| **A server's mean small write,** µs: half; 90%; last | 174; 178; 178 | 225; 257; 257 | 335; 502; 502 | 163; 165; 165 | 183; 186; 186 | 372; 399; 399 | 341; 343; 343 |
| **Cores of the servers' data threads:** computing, with TLS | 1.8 | 4.2 | 5.5 | 1.2 | 3.4 | 4.9 | 0.5 |
| Sending and receiving | 1.0 | 1.8 | 2.2 | 0.5 | 1.6 | 2.1 | 0.2 |
| Disk calls and copies | 0.4 | 0.7 | 1.0 | 0.2 | 0.8 | 1.3 | 0.1 |
| Polling for work | 5.8 | 16.8 | 15.5 | 5.1 | 7.2 | 5.5 | 2.2 |
| Waiting for a core | 0.0 | 1.9 | 2.9 | 0.0 | 0.1 | 0.1 | 0.0 |
| The busiest shard thread, without polling | 37% | 36% | 33% | 34% | 53% | 73% | 26% |
| **Requests' time:** the primary's disk | 24% | 11% | 4% | 28% | 21% | 21% | 65% |
| Backups | 22% | 14% | 7% | 22% | 34% | 27% | 13% |
| The client's queue, and overlapping writes | 0% | 1% | 7% | 0% | 0% | 8% | 0% |
| The network, and busy threads | 54% | 74% | 82% | 50% | 45% | 44% | 22% |
| The generator's lateness: p99, ms | 0.03 | 3.1 | 3.7 | 0.02 | 0.03 | 0.03 | 0.02 |

| Phase: seconds until half; 90%; the last of the servers had finished | 9 servers, 4,032 MiB | 3 servers, 1,344 MiB | The same on the disk |
| --- | --- | --- | --- |
| Writing the working set | 2.03; 2.03; 2.03 | 1.41; 1.41; 1.41 | 4.45; 4.61; 4.61 |
| Reading it back | 0.79; 0.80; 0.80 | 0.28; 0.28; 0.28 | 0.72; 0.72; 0.72 |

## How it was counted

- **The limit** is two round trips with TLS and one durable write, of 16 KiB each, as `cleat-roofline` measured them alone just before the run. It has no queueing, and 8% of the commits are larger. On the disk it is one writer, whereas three replicas share that disk. The two bulk phases have no measured limit.
- **Cores** are each thread's running time, divided by the stacks of 199 `perf` samples a second. The io_uring workers of the real disk are not included.
- **Requests' time** is from the servers' `cleat_volume_wait_seconds_total`, for reads and writes of each server's ten slowest volumes. The last share is the remainder of the client's round trip.
- With 9 servers or fewer, the server at 90% is the last one, so these runs cannot show a long tail among machines. The bulk phases spread their requests over all servers until the end, and were sampled every 50 ms.

## Why the last were last

- **9 servers at the fleet's rate: this machine runs out of cores, mostly by polling.** From 9,000 to 18,000 writes/s, the useful work doubles from 3.2 to 6.7 cores, but polling triples, because the network threads have taken over the connections and spin too.
  The servers then occupy 23.5 cores beside the clients. Threads wait for a core, and even the generator is 3 ms late. Three servers take twice that load with a commit p99 under 1 ms. Separate machines would not share cores, but one with few cores may behave like this.
- **Among those nine,** the slowest had 1.7 times the median's bytes as a primary at 18,000 writes/s, and the most bytes at 27,000. That is more work, not a fault. At 18,000, five handovers occurred without any fault.
- **3 servers at 36,000 writes/s: the shard thread.** It works for about 70% of the time on average, and pages come in bursts of five times their mean. They then queue, while commits pass them.
- **On the disk,** a log write takes 0.31 ms instead of 0.09, and is most of a commit. Why was not measured; three logs and their checkpoints share the device.

## What stands in the way

No speed work has followed these runs. They suggest three steps: network threads that stop polling when cores are scarce, less work for each page on the shard's thread, and a trace of the disk's log writes.

These figures are sensitive to the host. Another virtual machine had a commit p99 of [1.1 to 1.8 ms](cost-of-correctness-fixes.md) at 24,000 writes/s.
A first series here was discarded: 225 processes of an interrupted test run were still running, and that p99 was 7 ms.
