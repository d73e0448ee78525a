# Direct handovers, and a safe stop

## Problem

A planned handover stalled its chunk for a heartbeat, an etcd write, another heartbeat, the recovery, and the client's next poll of the controller, which came every 10 ms.
A membership change had a second etcd write inside its stall. The target is 3 ms (T12), so that the controller can move primaries freely.

## The grant before the release (L7)

| Option | Verdict |
| --- | --- |
| The record reserves the next epoch, and the old primary passes it on | Unsafe in a mixed cluster: a leader of 0.2.0 would grant that epoch to another member |
| Grant at once, and let the successor's seal depose the old primary | No data is at risk, but two primaries admit writes for a moment, which `one_primary_admits` forbids |
| Grant at once, and keep the predecessor in the leader's memory | The same overlap after a change of leader |
| **Grant at once, and store the predecessor in the record** | Chosen. It takes two etcd writes, as before, but neither is inside the stall. The recovery itself is unchanged |

The predecessor is in spare bits of the record, so the format stays. The stall is three log writes and about three round trips, not the one round trip that was
hoped for. Carrying the seal's reply in the release would save one of each, and was not built.

Clients could keep a connection to every member, which would triple their number. Instead a shard remembers the connections on which it has seen a volume, asks
those clients to connect to the successor, and then announces the route. A client that misses both asks the controller, as before.

## Serving during a membership change (M1)

The two members that stay are a quorum of both the old and the new members. So the epoch serves on those two while the controller stores the change.
The model was changed first. It finds a loss or a stale read if the learner counts for a commit, for `stable_seq` or for a read before that.
The simulator's monitor had ignored every acknowledgment of such an epoch, and now ignores only the learner's.

## A stop that waits

A script that restarts the nodes in turn could stop the second while the first was still copying, which leads to K20. A stopping node now remains a backup until that ends.
Delaying the readiness of a starting node was rejected, because it protects only a script that waits for readiness. The stop does not wait for a member that is down, since
then no whole cluster could be shut down. It ends after 10 minutes, or if no controller answers. So K20 stays open.

A node that restarted within 1 s had stayed in sync, although it lacked the writes of its absence. A new process now starts as catching up.

## Measured

In the simulator, with heartbeats answered every 20 ms and no route refreshes, a stop and both kinds of promotion stall for under 3 ms (`handover_test.cc`).

`bench/tail.py --duration-s 3 --disturbances stop`: nine chunkservers, 6,000 writes/s, the reference profile, three alternating runs on an idle 32-core machine. The host took much
CPU time from the first pair. In ms:

| `SIGTERM` | Commit p99 | p99.9 | Longest stall of any write |
| --- | --- | --- | --- |
| Before (4224241c) | 15.9, 1.12, 1.70 | 45.9, 3.23, 6.52 | 74.5, 16.9, 20.1 |
| After (e6d01bd0) | 2.08, 1.00, 0.88 | 4.55, 3.10, 1.45 | 30.4, 15.3, 11.5 |

The longest stall covers bulk writes and every chunk, and was not traced. So 3 ms is not shown on real processes.

## Rejoin and rebuild

A profile of a rejoin (`perf record -F 5000 -g`, searched for consecutive samples within one function) showed `ServeFetch` holding a primary's thread for up to 2.2 ms. It read and copied
cached records without yielding. It now works in slices, and a second profile had no such run. The log scan takes tens of milliseconds at a time, but precedes the registration.

These have one run each, on 12 cores of a busy machine (`--chunkservers 6 --volumes 2 --chunks 200 --rate 2000 --duration-s 4`). The intervals before each disturbance had a p99 of 3 to 15 ms,
so the runs cannot show whether T11 holds.

| Disturbance | Duration | Commit p99, ms |
| --- | --- | --- |
| Rebuild of a lost node's 200 replicas and 544 MiB, once it is drained | 2.5 s | 7.7 |
| Rejoin after about 3 s | 1.0 s | 9.1 |
| Rolling restart: 349 handovers, no failover | 6.3 s | 12.6 |
| Flood | | 15.1 |

## What remains

- The third member gets no appends until it has started the new epoch, and fetches that gap about 20 ms later. A promotion within that time waits for the fetch. With the simulator's small log it needed a copy, and took 3.3 ms.
- When a backup exits, a read that was to be confirmed there waits 10 to 20 ms for the repetition.
