# Placement, repair and balancing

## Copysets without a table

A precomputed table of copysets must be rebuilt whenever machines join or leave. Here the copysets are simply
the triples that chunks use. The emptiest node anchors a new chunk; below 12 copysets it forms a new one,
and otherwise it reuses one. Limiting only the number of *peers* was rejected: 24 peers that form a clique have
2,024 triples, and each is a way to lose data.

**Wrong guess: that fill alone would mix the nodes.** With equal disks the fills move in lockstep, so the same
few triples repeat. Losing one of 12 machines (4 racks, 192 chunks, 768 MiB to copy, 16 MiB/s for each
receiver, tmpfs, busy machine, one run each):

| Placement | Targets that got over one replica | Time to full redundancy | Share of the budget |
| --- | --- | --- | --- |
| By fill | 5 of 11 | 9.9 s | 44% |
| Each chunk already shared with a member adds 256 MiB to a candidate's fill | 11 of 11 | 6.3 s | 69% |

The times include the polling of `cleat node remove`. Ties are broken pseudo-randomly; in list order some
of 600 nodes ended with 14 peers.

## Repair

One learner per chunk, and one primary change to admit it. The new epoch's primary is always an old member,
which the restore procedure relies on (rollback-and-restore.md). A promotion waits until the two members that
stay are in sync, so it never trades a good copy for a dead one.

Volumes are thin, and a 40 TiB one has 4,096 chunks that may all be empty. Their cost is transactions and
heartbeats, not bytes. At 16 such copies per slot, rebuilding a wiped node with 4,097 chunks took 20 s on
the busy machine. It is now 64 per slot, which was not measured again.

A rack that returns does so one machine at a time. If the delay for a single absent node had already passed,
the first machine back would start a rebuild of all the others, so that delay restarts when the rack returns.

## The end of a rebuild

A rebuild used only 20 to 55% of its budget in its last fifth. The scheduler was not at fault. The lost node had
48 chunks, and 11 receivers each took 2.75 s for one. Four receivers must take a fifth chunk, so no order ends
before 13.75 s, and the measured time was 14.5 s.

| Option | Verdict |
| --- | --- |
| Largest chunks first, or a better choice of targets | Cannot beat that bound |
| Slow down the receivers that have fewer chunks | Evens out the figure, and finishes no sooner |
| Several sources for one chunk | The budget is the receiver's |
| **The controller lends the budget of finished receivers to the others, up to twice their own** (36aaae4) | Chosen |

Three alternating runs, scaled down to 2 GiB of data, 4 MiB/s and 100 foreground writes/s, on a busy machine:

| | Time | Budget in use | In the last fifth |
| --- | --- | --- | --- |
| Before | 14.3, 14.0, 13.7 s | 84%, 87%, 90% | 48%, 50%, 57% |
| After | 12.9, 13.1, 13.8 s | 94%, 93%, 87% | 80%, 74%, 68% |

The cost is that a receiver's foreground writes meet twice the copy traffic at the end; these runs did not measure it.
The share is relative to the most receivers seen in this rebuild, not to the size of the cluster, or a single copy
would always run at twice the configured rate. If only one receiver is left for long, the share still falls below half.

## Balancing

One cost function for primaries (count plus load) was rejected: a single busy chunk would push all the idle
primaries off its node, and they would come back when it went quiet. There are two rules instead. Idle
primaries move by count, which changes no load. Busy ones move by load, and the count rule ignores them.

Placement can leave two nodes two primaries apart. The balancer then moved one ten seconds after the volume was
created, and in one test the leader died during that handover, which stalled the chunk for 2.8 s. That stall is
inherent in a handover, so needless ones are now avoided: a chunk in its first epoch moves only for a
difference of three.

## Spreading volumes, and fewer handovers

An empty node had the fewest primaries and the lowest fill, so it got all 40 primaries of a new volume (K314). With a limit for each
volume, it got 6. The balancer had the same fault, because it walked a node's chunks in the order of their IDs.

After 9,102 failovers among nine nodes, the balancer made over 14,000 handovers. Two nodes had taken all those primaries, and passed some on to
third nodes before the returning one counted as stable. Each of those then moved again.

| Change, each added to the previous | Handovers, one run each on a busy machine |
| --- | --- |
| Moves go from above the mean to below it first | Over 12,700: the mean did not include the returning node yet |
| A node keeps its primaries while a peer is expected back | 8,490, after which balancing stopped |

The balancer also requested handovers far faster than nodes with 27,000 replicas finished them, so it now keeps at most 256 in progress.

The status had counted each handover as an outage (K316). Separate counts of chunks in a handover were not added, since no operator acts on them.
A chunk keeps its earlier health for up to 3 s instead, while its members stay reachable.
