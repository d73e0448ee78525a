# Commits during disturbances

Which of T11, T12, T19, T22 and T23 hold, and why the others do not. The build is a73e6369 with [a run-queue rule](slow-nodes.md#the-wait-for-a-core) that was removed afterwards and that matters for the row `cpu`, on an idle VM of 32 cores, in the reference profile.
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
