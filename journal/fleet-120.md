# The fleet at 120 machines

**Choice: no run of 600, because 120 machines have no CPU to spare at the target rate.** [Scale](../docs/scale.md) has the published figures.

## Questions for separate machines

1. Does 2,000 writes/s hold on 120 machines, with CPU to spare for 600? A client waits for the slowest of its machines, so thirty cannot tell.
2. It does not. Which rate holds for five minutes and through the faults, on the code of the release?

## The first run

With the [fix of K490](fleet-stall.md) and the later barriers, 120 machines completed 203,000 of 240,000 writes/s over seven minutes. The median machine was busy for 2.1 of its three cores, and lost 0.3 to steal time.
The steady p50 was 89 ms, and the p99 271 s: a few clients never drained their backlog. No request failed, no read was wrong, no lease was lost, and the histories' longest stall was 2.3 s.

The floor of that run is void. I left 25 s for creating the volumes, and some relays started late. That also delayed the load by up to 33 s.

The primaries released 1,366 epochs because their disks made no progress. A write took about 7 packets.

## The release

Both runs used commit 3a1152c5 on 120 other machines, each on a new cluster. Cells are the p50 / p99 / p99.9 / maximum in ms.

| Writes/s a machine | Roofline, 20 s | Steady phase | Completed writes/s | The histories' longest stall |
| --- | --- | --- | --- | --- |
| 1,500, for 60 s | 12 / 311 / 17,300 / 24,800 | 21 / 329 / 21,300 / 51,300 | 179,709 | 0.85 s |
| 1,250, for 300 s and the faults | 9 / 104 / 433 / 2,150 | 15 / 159 / 3,980 / 49,800 | 149,978 | 1.73 s |

- At 1,500, two machines started 23 s late, which inflates that roofline. Six clients had a p99 over 10 s, so I did not count the rate as held. 2,000 was not repeated on this commit.
- At 1,250, seven clients had a p99 over 1 s. I did not trace the write of 49.8 s. It fits the backlog behind a slow machine that [the logs of thirty](fleet-stall.md#options) showed.
- No primary released an epoch in the 20 s after the leader was killed. In the whole run, 3,479 of 15,600 chunks changed their epoch, and the benchmark does not count that by phase.

| Median at 1,250, in cores | Tunnel | Shard | Network thread | Disk workers | Other kernel workers | Client | Generator | Steal time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | 0.90 | 0.29 | 0.18 | 0.23 | 0.16 | 0.10 | 0.07 | 0.21 |

CPU time hardly falls with the rate: 2.08 cores at 1,700 writes/s, 2.00 at 1,500 and 1.85 at 1,250. A machine sent 8.7 packets for each write at 1,250, with reads, pings and the history clients.
So the sizing in the manual, which scales this CPU time linearly, is probably too high.

## What was tried

| Design | Result |
| --- | --- |
| [Fewer wake-ups, and no network thread](fleet-cpu.md#packets-and-wake-ups) | 0.1 to 0.2 cores less, and no higher peak |
| [Later barriers](fleet-stall.md#packets) | 3% fewer packets; adopted |
| [Later probes for checkpoint limits](fleet-stall.md#packets) | No gain |
| [Higher target latencies, and so larger windows](fleet-stall.md#options) | Longer queues everywhere |

Not tried: fewer peers, a share of a slow backup that follows each chunk's demand, and moving replicas off a machine as soon as it cannot keep up.

## The control plane on one machine (K570)

`bench/storms.py --storms kill-controller restart-clients`, once each. The runs of 200 had `--client-processes 8`. Other checks ran beside the runs of 600, at a load average of 60 before they began.

| Servers | Creation | Cold start | First opening | The leader is killed | Second opening |
| --- | --- | --- | --- | --- | --- |
| 600, 3a1152c5 | No answer in 60 s | | | | |
| 600, 3a1152c5 | 53 s | 16 s | 301 requests failed | | |
| 200, 3a1152c5 | 7.3 s | 3.9 s | 35 s, 10,784 epochs | 2.0 s stall, 667 epochs, no lost lease | 5 requests failed |
| 200, 0.2.0 with the new clients | 7.5 s | 4.2 s | 27 s, 34,511 epochs | 2.8 s stall, 405 epochs, no lost lease | 38 s, 30,247 epochs |

Servers of 0.2.0 have the failovers too, so those are no regression of the servers. The failed requests may be one. The first of each run was a timeout of 30 s through a relay.
The benchmark prints only the first, and counts wrong reads with them. Neither those nor the unanswered creation were traced. The leader used 7% of a core for 600 idle servers.
