# Early takeover: support per machine pair

## Problem

With a 10 s lease, a dead primary stalls its chunks for 10 s; the target is 0.8 s. A 500 ms lease from
the controller would do it, but then any controller or etcd hiccup over 500 ms stalls the whole fleet,
and an etcd election alone takes longer. So the long lease stays, and a second, short one comes from the
backups: a primary needs both.

## Options

| Option | Messages per machine at 400 chunks and 24 peers | Outcome |
| --- | --- | --- |
| Support per chunk | 133 primaries × 2 backups × 10/s = 2,700/s | Not built |
| Support per machine pair, withdrawal final *per epoch* | 240/s | Not built. A ping would have to list the chunks for which it no longer counts, and the shard would need a per-chunk check |
| Support per machine pair, withdrawal machine-wide until released | 240/s | Built. The shard reads one atomic per member |

The third needs a rule for ending a withdrawal. The controller releases the supporter only while no
takeover is being stored, and names a version that the holder must have applied. Until the holder has
that version it might still believe in a grant that was taken over.

## Races found while designing it

- **Two leaders.** A deposed leader may answer for 2 s more. If it released a withdrawal that the new
  leader had counted, two leases would overlap. A leader therefore counts a withdrawal only in a
  heartbeat that carries its own term, and a node ignores lower terms. It costs one round trip after a
  failover.
- **Renewal during a takeover.** A heartbeat that arrives while the takeover is in etcd cannot be told of
  it. That one response renews nothing.
- **One-way partitions.** If the backups hear the primary but it does not hear them, it has no support,
  and they never withdraw. A ping now renews support only if its sender hears the receiver.
- **A restarted backup** need not wait before it *supports*: the release covers that. It must wait before it
  *withdraws*, since its predecessor's support may be valid. Both follow from one initial state: withdrawn,
  and heard just now.

## What failed

- **A withdrawal was taken as evidence about the node.** Repair skipped targets from which the primary had
  withdrawn. A wiped node has no chunks, so no peers, so it sends no pings, so it was never a target:
  the three-machine rebuild hung. Only a node's own withdrawal from the primary now excludes it.
- **Releases needed the controller at both ends.** The fault test cut a backup off from the controllers after
  an earlier partition, and killed the third replica. The two were a connected quorum, but the primary
  gave up an epoch every second for the 18 s of the partition. The primary now relays the request and the
  release. The request names the backup's heartbeat sequence number, so a delayed older heartbeat cannot
  reinstate the withdrawal.
- **A wrong clock on the leader** made the first node to notice hand its primaries to nodes that noticed a
  moment later, and then nobody could take them: a 4.0 s stall in simulated time. A node now keeps its
  primaries for 3.5 s after its first report, by which time a faulty leader has resigned.
- **Pauses looked like slow disks.** The write in flight during a `SIGSTOP` has the pause as its latency, and
  repeated pauses moved primaries off healthy tmpfs disks. A node now reports no latency for 3 s after its
  own timer was over 150 ms late.

## Measured

`cleat dev up --shards 2` on tmpfs with TLS, `cleat bench --workload commit-log`, on the 32-core
development machine at a load average near 80. Longest write stall:

| Fault on the primary | Runs |
| --- | --- |
| `SIGKILL` | 491, 501, 454 ms |
| `SIGSTOP` | 490, 492, 519 ms |
| `SIGTERM` (planned handover) | 32 ms |

The floor is 400 to 500 ms: the support period, less the time since the last ping. A closed TCP connection
could signal a killed process sooner, but it proves nothing about a partition that resets connections, so it
only marks the node as down in `cleat status`.

## A killed primary in 0.15 s

With support alone it took 0.5 s. Measured with `cleat bench --workload t1 --rate 12000` on tmpfs and a busy machine, alternating:

| | Runs |
| --- | --- |
| Write stall after `SIGKILL` | 516, 585, 507 ms |
| Until a peer saw the killed process's connection close | 11, 13, 16 ms |
| Write stall after `SIGTERM`, which waits for no timer | 79, 144, 57 ms |

So a failover without any wait already uses 40 to 95% of the target, and the wait would have to be under about 80 ms.

| Option | Why not |
| --- | --- |
| Withdraw when the connection is reset or refused | A firewall sends both while the primary lives and still counts the support |
| Support of 80 ms for everybody | Any pause of about 60 ms deposes a machine, where 400 ms is needed today |
| Each ping names the time for which its sender will count the echo, 80 ms. The supporter withdraws after that time if the connection has also closed, and otherwise after 500 ms | Safe, compatible, and a pause deposes nobody. But it needs a ping every 20 ms, five times the [idle cost](fleet-pings.md) of 1.2% of a core. A control thread that is 30 ms late then stops admission on all its shards, as does a round trip of 30 ms, so it also needs a fallback to long pings |
| A second process that waits for the chunkserver's exit and tells the controller | Built. Safe, with no timer, and idle while the primary runs |

The last two help only when a process dies and its machine lives. A lost machine closes no connection, so the
support stays at 500 ms, and a pause deposes nobody sooner than before.

The watcher is a fork that reads from a pipe. The end of file proves that every thread has ended. It does not wait for the
directory's lock, as was first planned: disk writes that are still in flight admit no request, and the lock still keeps
them from the node's next process. It blocks `SIGTERM`, so it outlives systemd's cleanup of the control group.
`spec/takeover.pml` finds two primaries if a reset counts as an exit, if the watcher has a timeout, or if the report names
no process. The simulator delays reports past the next registration.

Wrong guess: that the report could carry the registration's `process_token`. The node of one disk restarts within a running
process, and needs a new token each time. The process therefore has an `exit_token` of its own, which heartbeats
carry. A leader that was elected after the exit has not seen it, and waits for the withdrawals.

| Longest write stall at 12,000 writes/s of 16 KiB, on tmpfs and 8 reserved cores, alternating | Runs |
| --- | --- |
| `SIGKILL` for the chunkserver | 65, 112, 60 ms |
| `SIGKILL` for its watcher too | 447, 501, 451 ms |

On a machine with a load average above 100, the watcher and the new epoch wait for a core like everything else, and the
outside check saw 0.6 to 1.8 s.

## A pause in 0.25 s

The support of 500 ms was the whole stall. A shorter one for everybody would depose primaries on a busy host, and cost an idle fleet four times the pings.
So each ping now names its duration, and asks for 200 ms only after 1 s in which both machines logged writes and every echo was prompt. An echo that is 100 to 500 ms old
restores the long support for 60 s. A longer gap does not count, because the long support would not have outlasted it either. The lowest bit of the send time
tells the holder which duration an echo answers, so nothing is stored for each ping, and a peer of 0.2.0 simply keeps 500 ms.

A paused primary stalled the mix at 6,000 writes/s for 223 ms (`bench/tail.py --chunkservers 4 --disturbances pause`, one run, on a busy machine), and for 197 ms in the simulator.
The cost: the first silence of 200 to 500 ms on a network that had been steady now causes a failover. The pings of a busy node with 24 peers were not measured.

## Where a kill's time goes

Wrong guess: that the watcher reports at once. The report came 49 ms after `SIGKILL`, and a profile showed 29 ms in `exit_mmap`: the kernel frees the memory before it closes the pipe.
A second child that shares the address space now keeps it alive until the pipe has closed. A robust futex would wake the watcher as early, but proves the end of only one thread.

| Stage, with 134 primaries on a busy machine | Three runs, ms |
| --- | --- |
| Until the exit report | 13, 11, 13 |
| etcd stores the grants | 21, 18, 25 |
| Heartbeat, and recovery of all chunks | 11, 12, 11 |

On an idle machine, `bench/tail.py --duration-s 3 --disturbances kill` gave a longest stall of 73, 61 and 61 ms at 4224241c, and 40, 33 and 39 ms at e6d01bd0, alternating. That includes
the [route announcements](direct-handover.md), whose own gain was not measured. It misses the target of 30 ms, and is at 6,000 writes/s, not at the peak.

Transactions of 24 grants instead of 126 gave 41, 42, 55 and 37 ms, against 74, 51, 52, 49 and 43, on a busy machine. The ranges overlap, so that was not adopted.
