# K222: partial partitions stalled a chunk that had a quorum

**Found by** the outside check, once it computed whether random faults leave a quorum, and held them. It had excused every stall under those faults (K35), and had ended a fault without
waiting for the readers. 3 of 62 combinations broke the stall bound. `PartitionTest` then showed it in 82 of 400 simulated ones.

**Symptoms.** Stalls of 18 s, or until the partition ended.

| Cause | Fix |
| --- | --- |
| A member that reached no controller kept an old assignment, so it relayed requests to a former primary. Its withdrawals never arrived, so a new leader waited for a whole lease | `HeartbeatSender` sends its heartbeats through up to two peers, under the [seal of K119](k119-restart-without-leader.md) |
| That member could hold no grant, even if no other was usable | It gets a lease once a client reports a stall of 2 s |
| With one failed link between members, a client's report moved the primary to one of its ends, and so cut off the client's only relay | Such a report selects the third member |

| Step | Failing combinations |
| --- | --- |
| Relay through one peer | 5 of 400 |
| The third member as primary | 10 of 2,000 |
| Relay through two peers | 3 of 2,000 |

**Rejected.** A lease for every relayed node: the leader cannot call it for a survey, a probe or a resize, so its primaries should move and its replicas be rebuilt. Trying the peers in turn with the
controllers: each try would delay every node's search for a new leader.

**Cost.** Ten heartbeats a second from a relayed node. Without a leader, each node asks its peers about three times a second.

**Second fix.** In the last three, the leader was lost too, and its successor reached at most one chunkserver. A preemption and the client's search for a relay then added up to over 15 s.

| Step | Failing of 6,000 | `test_isolated_standby_wins_election` |
| --- | --- | --- |
| Before | 4 | 15.3 to 16.5 s in four runs; a fifth passed |
| If a new leader has stored that it hears no node, the heartbeats that a standby refused in its first 4 s count too | 2 | 12.5 to 13.7 s in nine runs |
| A client tries the previous primary last among the relays | 0 | |

**Still open.** With both steps, 46 runs of that test on a busy machine took 12.9 to 14.7 s. None failed, so it was marked as failing only sometimes, and checked nothing.
`IsolatedSuccessorTest` replaced it with the same faults in the simulator, at 1,000 phases of the timers: the median is 12.4 s, and 65 exceed the bound, by at most 0.65 s.
CI expects one of 150 phases to exceed it, and requires each to stay within 16 s.

**Tests.** `PartitionTest`, `test_relayed_heartbeats.py`, and the outside check's `hold_random_faults`.
