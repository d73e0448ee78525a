# What limits a three-core machine

**Choice: while a shard's timers are late, up to 128 background operations may be in flight, whatever their latency (`PreemptionAllowance`).**
Thirty machines then held 2,000 writes/s each for a minute. I had expected CPU and packets to be the limit. It was the disk scheduler.

## Questions for separate machines

1. Six machines, 7d598ace: where does the CPU go? One machine has neither the tunnel nor a virtual disk for each chunkserver.
2. Six machines: which limit holds the rate down while half a core is idle, and what does each CPU saving gain alone?
3. Thirty machines: with 24 peers each, which savings still gain? Does the whole schedule work?
4. Thirty new machines: does 2,000 writes/s hold where the roofline does? The first thirty lost the machine that was to be partitioned.

## Where the CPU goes

Six machines at 2,000 writes/s, in cores. Their p99 was 0.8 to 3.4 s, against the roofline's 55 ms. Offered 3,000, they completed 2,100.

| Tunnel | Shard | Network thread | Disk workers | Other kernel workers | Client | Generator | Steal time | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.72 | 0.35 | 0.19 | 0.28 | 0.13 | 0.13 | 0.09 | 0.04 to 0.87 | 0.4 to 0.9 |

## Options

A throwaway build switched variants every 3 or 4 s under one load, which kept up to 40 or 48 writes of each volume in progress. Cells are writes/s a machine.
A variant inherits the backlog of the one before, so differences under 15% are noise. Rows for thirty come from five series on the same machines.

| Variant | Six | Thirty |
| --- | --- | --- |
| Unchanged | 2,092, 1,835 | 1,138, 1,336, 1,253; 1,130 to 1,509 in other series |
| **The allowance** | Not run | 1,829, 1,675, 1,700 |
| No `BackgroundLimit` | 3,030, 2,604 | 1,679, 1,519, 1,776 |
| Nor a `DiskWindow` | 3,007, 2,750 | 1,778, 1,790, 1,821 |
| No limit while checkpoints are overdue | | 1,140, 1,345, 1,256 |
| A limit of at least four times the foreground writes in flight (committed, then removed) | | 1,310, 1,512, 1,398 |
| That, and small backlog records in the log's foreground lane | | 2,082, 2,022, 1,931 |
| An eightfold priority budget | 2,872, 2,962 | 2,071, 2,280, 2,489 |
| No congestion window in the client | | 1,391, 1,697, 1,511 |
| A send window of 400 KiB | 2,037, 1,559 | 1,158, 1,306, 1,290 |
| No connections on the network thread | 1,690, 1,921 | 1,217, 1,280, 1,482 |
| Wake-ups at least 1 ms apart on six, 2 ms on thirty | 1,913, 1,930 | 1,235, 1,317, 1,401 |

On thirty, the last five rows include the fourfold limit. A disk write took 0.6 ms, and the `log` stage 40 to 130. The shard waits for a CPU for almost half of the time, and both limits took that for a queue in the disk.
Once a volume has 16 writes in progress, its records pass that queue, which keeps it above 16. The two fastest rows give up the isolation of commits from a flood.

## Packets and wake-ups

At a steady 2,000 writes/s on six machines, a write took 4.6 to 5.0 packets. Wake-ups 1 ms apart made that 4.3 to 4.6, and saved 0.1 to 0.2 of 1.8 cores. Without the network thread, 0.1 cores were saved.
Neither raised the peak, so neither was adopted.

On thirty overloaded machines a write took 7.3 to 7.6. Barriers after four round trips instead of 15 ms made that 6.7 to 7.0, and probes for checkpoint limits after 1 s 6.9 to 7.5. Neither changed the rate beyond the noise,
and neither is committed.

## Rehearsals

Both used the throwaway build with the allowance and the later barriers, once each. Cells are the p50 / p99 / maximum in ms, from the time at which a write was due.

| Phase | First thirty, 1,000 writes/s | Second thirty, 2,000 writes/s |
| --- | --- | --- |
| Roofline, 20 s | 14 / 1,950 / 10,700 | 15 / 144 / 993 |
| Warm-up | 29 / 8,930 / 19,200 | 36 / 3,460 / 18,100 |
| Steady: 300 s; 60 s | 16 / 253 / 63,500 | 27 / 137 / 6,430 |
| A chunkserver is killed | 15 / 12,100 / 27,100 | 28 / 211 / 6,890 |
| It restarts | 16 / 638 / 13,600 | 32 / 361 / 8,250 |
| The leader is killed | 17 / 388 / 53,800 | 26 / 139 / 5,260 |
| A rack of one machine is partitioned | No fault occurred | 26 / 1,280 / 32,500 |
| It returns | | 29 / 1,920 / 22,000 |
| The histories' longest stall | 7,530 | 8,170 |

No request failed, no read was wrong, no lease was lost, and no history broke a rule.

- The first thirty lost a machine for good after 150 s, so the kill left some chunks without a quorum. Their steal time reached 1.8 cores.
  At 2,000 writes/s the roofline timed out on 18 of them, and so did 29 of Cleat's clients, without the allowance. Both programs then left no result; now they do.
- **Not explained:** writes of reachable clients waited for up to 32 s during the partition, while the light history clients waited for at most 8 s.
  In both runs about two thirds of the chunks changed their epoch. Before the allowance, the balancer made 2,373 handovers beside 55 failovers, as nodes were reported slow and healthy in turn.

## Creating volumes

4,000 volumes on 600 stubs took 9.4, 8.7 and 6.5 s on a busy machine. The leader answered 110,000 to 136,000 heartbeats, since each transaction asks its nodes for one.
Without those requests, as a ceiling, it took 8.7, 5.4 and 5.5 s, and the leader half of the CPU time. The etcd member that serves the JSON gateway used 14 to 17 s of CPU, and the others 2 to 3.
So the next steps are to pace the requests for new chunks, and to send transactions through gRPC. Neither is built.
