# Commits during disturbances

Which of T11, T12, T19, T22 and T23 hold, and why the others do not. [The release's figures](#release-030) come last. For the first two sections, the build is a73e6369 with [a run-queue rule](slow-nodes.md#the-wait-for-a-core) that was removed afterwards and that matters for the row `cpu`, on an idle VM of 32 cores, in the reference profile.
Each row is **one short run**, and none is omitted. Latencies are in ms.

## The database mix (T11)

`bench/tail.py --disturbances NAME --duration-s N`: nine chunkservers and 6,000 writes/s. The rows of a slow node begin 5 s after the fault, and the others 2 s before it.
The first four figures are those of commits. The longest stall covers every write, batches of 2 MiB included.

| Disturbance | N | p99 | p99.9 | Maximum | Worst volume's p99 | Longest stall | Read p99 | Usual p99 after, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 3 | 0.73 | 1.0 | 1.7 | 0.93 | 15 | 0.39 | |
| `disk-2ms` | 6 | 0.999 | 2.8 | 7.4 | 2.5 | 16 | 2.3 | 0 |
| `disk-200ms` | 6 | 0.86 | 1.4 | 3.2 | 1.0 | 16 | 0.46 | 0 |
| `loss` | 6 | 0.94 | 1.7 | 2.6 | 1.1 | 203 | 0.66 | 5.5 |
| `cpu` | 6 | **3.0** | 6.6 | 9.8 | 5.1 | 18 | 1.3 | 7.25 |
| `kill` | 3 | 0.82 | 16 | 27 | 1.2 | 27 | 0.44 | 0.25 |
| `stop` | 3 | 0.88 | 1.8 | 3.5 | 1.0 | 19 | 0.49 | 0 |
| `rebuild`, `--working-set-mib 12288` | 4 | **2.1** | 6.1 | 9.1 | 4.1 | 24 | 1.7 | Never |
| `flood` | 5 | **9.6** | 34 | 48 | 20 | 194 | 7.8 | Never |
| `flood`, `--network-threads 0` | 5 | **1.08** | 1.8 | 3.3 | 1.7 | 99 | 0.64 | 0 |
| `flood`, `--chunkservers 3` | 5 | **2.4** | 7.9 | 14 | 4.3 | 70 | 1.9 | 3.75 |
| `read_flood` | 5 | **2.3** | 6.9 | 9.7 | 3.2 | 52 | 1.9 | 1.0 |
| `read_flood`, `--chunkservers 3` | 5 | **1.02** | 1.7 | 3.5 | 1.2 | 22 | 0.85 | 1.5 |

[Earlier runs](figures-of-0.3.0.md#disturbances) have a rejoin, an added node and a rolling restart, and [others](slow-nodes.md#results) a delayed link.

- **Floods.** Nine chunkservers have 36 shard and network threads, and the generator takes 12 of the 32 cores. Beside the write flood, its own lateness was 2.4 ms at the p99, against 0.04 with three
  chunkservers or without network threads. So that row mostly measures the host. The 2.4 ms on three chunkservers is Cleat's own, and was not traced. The flood's rate was not recorded, and may be lower without network threads.
- **The disk of 2 ms kept its primaries** for all 11 s, so its reads stayed slow. The cause was not traced. The node has the busiest commit log, and a node's own load raises its limits.
- **The disk of 200 ms** lost 13 of its 44 primaries by a failover, and the rest by a handover.
- **The rebuild (T23)** restored 4,227 MiB in 9.0 s, or 468 MiB/s. Every interval of 250 ms had a small-write p99 of 1.1 to 5.9 ms, against 0.5 to 0.6 before. So T23 is missed, since T11 does not hold at that rate. The
  earlier 1.2 ms came from a rebuild that lasted a tenth of its run.
- **T19** holds after a kill, in one interval of 250 ms. A burst was not measured.

## Peak load (T12, T22)

`bench/tail.py --duration-s 2 --chunkservers 3 --volumes 4 --chunks 12 --workload t12 --rate 0` keeps writes of 16 KiB in a closed loop.

| Disturbance | Writes/s | p99 | p99.9 | Worst volume's p99 | Longest stall | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `none` | 47,221 | 18 | 20 | 18 | 24 | |
| `kill` | 51,546 | 17 | 23 | 17 | **32** | 30 |
| `pause` | 44,848 | 17 | 209 | 18 | 222 | 250 |
| `stop` | 46,028 | 19 | 43 | 19 | **88** | 3 |

The queue alone delays a write by 24 ms here, so this measure cannot show a handover of 3 ms. But a stop stalled for longer than a kill. That was not traced. An old primary waits for up to 20 ms for its
writes in flight, and its successor then recovers on a saturated thread.

With `--workload t6` the peak was 48,872 writes/s. With `--workload t1 --rate 120000`, 2.5 times as much, 29,934 completed: **61%, against T22's 95%**. No epoch changed. Whether the generator, the client's queue or the servers lose the rest is not known.

## Release 0.3.0

Commit 3a1152c5, on an idle VM of 32 cores, with the commands above and **one run each**. None is omitted. The 30 s that a published tail should have did not fit, nor did repetitions.

| Disturbance | N | p99 | p99.9 | Maximum | Worst volume's p99 | Longest stall | Read p99 | Usual p99 after, s | Handovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 4 | **2.2** | 6.1 | 15 | 4.7 | 24 | 1.3 | | 0 |
| `disk-2ms` | 5 | 0.86 | 1.4 | 2.3 | 1.3 | 11 | 0.49 | 0 | 45 |
| `disk-200ms` | 5 | **1.16** | 4.2 | 9.8 | 2.4 | 20 | 0.61 | 1.0 | 45 |
| `network-50ms` | 5 | 0.94 | 2.7 | 12 | 1.4 | 14 | 0.52 | 2.75 | 45 |
| `loss` | 5 | 0.89 | 6.5 | 14 | 3.7 | 15 | 0.75 | 5.25 | 45 |
| `cpu` | 5 | 0.84 | 1.3 | 4.4 | 0.96 | 10 | 0.49 | 4.5 | 45 |
| `rebuild`, `--working-set-mib 6144` | 4 | **2.4** | 6.0 | 11 | 3.8 | 35 | 2.2 | Never | 96 |
| `rejoin`, which took 0.63 s | 4 | 0.79 | 1.2 | 2.6 | 0.89 | 10 | 0.42 | 0 | 0 |
| `added_node` | 10 | 0.74 | 1.0 | 1.6 | 0.86 | 12 | 0.41 | 0 | 0 |
| `rolling_restart`, which took 7.2 s | 10 | 0.83 | 1.5 | 6.6 | 0.91 | 17 | 0.82 | 0 | 593 |
| `flood` | 4 | **6.0** | 10 | 15 | 7.6 | 43 | 4.8 | Never | 0 |
| `read_flood` | 4 | **1.7** | 6.8 | 13 | 5.8 | 29 | 1.9 | 0.5 | 0 |

The row `none` was the first run after the VM's start and the build, and its cause was not traced. So the 1.16 ms of `disk-200ms`, whose primaries had all moved, is within the spread of single runs.
No handover had happened by the end of `added_node`, so that row does not cover the balancing that follows. The shared core had 3.2 ms before [the rule for late timers](slow-nodes.md#late-timers-and-the-busiest-node-k410), in one run with the same warm-up.

| Peak load | Writes/s | p99 | p99.9 | Worst volume's p99 | Longest stall | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `none` | 50,347 | 17 | 21 | 18 | 25 | |
| `kill` | 54,248 | 15 | 23 | 16 | **34** | 30 |
| `pause` | 48,469 | 15 | 190 | 15 | 206 | 250 |
| `stop` | 50,444 | 15 | 20 | 16 | **66** | 3 |

By the code, a write that meets a handover waits for the drain, then for a recovery on saturated threads, and then in the successor's queue. That was not traced, and no other design was tried.

### The rebuild (T11, T23)

It restored 2,170 MiB in 5.8 s, or 372 MiB/s. A profile (`perf record -F 10000 -g`, on a busy machine) showed the checksum of a whole step of 2 MiB holding the shard's thread for up to 0.8 ms, on the source
and on the target. The commit "Checksum the steps of a copy in slices" split it, and "Remove the sliced checksums of a copy" took that back, because no alternating runs were made. These single runs had the change, unless stated:

| Variant | Commit p99 | Seconds for about 2,170 MiB | The host |
| --- | --- | --- | --- |
| Without the change; with it | 4.9; 2.5 | 4.3; 3.4 | Took much CPU time |
| `--network-threads 0` | 1.4 | 2.9 | Quiet |
| Steps of 512 KiB | 2.5 | 3.0 | Quiet, but the p99 was already 1 to 3.7 before the rebuild |
| `--copy-rate 64MiB` | 7.3 | 19.5 | Took much CPU time |

The next steps are to time the sliced checksums properly, and to find why network threads make it worse.

### Floods

Beside the write flood on nine chunkservers, the host was 15% idle in a profile, and in the release's run the generator's own lateness was 1.6 ms at the p99. On three chunkservers, an earlier build had 5.1 ms, and 2.0 ms with `--network-threads 0`, in one run each.
The flood's rate was not recorded. Encoding a bulk batch holds a network thread for up to 2.4 ms, but foreground connections start from another of those threads, so that is no proven cause. The read flood was not traced.

### Overload (T22)

With `--working-set-mib 4096`, the release's peak was 50,148 writes/s. Its run at 160,000/s completed, but **its rate was lost**, because a filter on the output kept only the status warnings. Those said that
at least three copies to one node were losing ground. So a replica fell behind and copied blocks under overload, which takes capacity from writes. No epoch changed. An earlier build had these rates, in one run each, while the host took some CPU time:

| Working set | Peak | Offered 150,000/s | Share |
| --- | --- | --- | --- |
| 1 GiB, under `perf` | 46,881 | 26,761 | 57% |
| 4 GiB | 53,146 | 35,765 | 67% |
| 4 GiB, with a target queue delay of 8 ms instead of 50 | 53,146 | 40,772 | 77% |

The target is 95%. Half of the host was idle in the first row. In one run on a busy machine, an overloaded write spent about 40 ms in its server, against 8 ms in the closed loop, and no replica copied more than a few MiB.
The shorter target was not adopted: it has one run, and it would change the window of every backlog.
