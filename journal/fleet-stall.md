# A stall of 32 s beside a partition (K490)

**Choice: records that a follower fetches while no write quorum needs it are repair work, and at most 640 KiB of their cost is in the log's queue.**
They had the default class of a `Record`, which is foreground. Each chunk could put up to 8 MiB into the lane of commits at once.

## Questions for separate machines

1. Thirty machines: where do the writes wait, and which change ends that? One machine did not reproduce it:
   four throttled chunkservers either stalled for 0.5 s, or were overloaded without any fault. The barrier delay needs 24 peers as well.

## The cause

The old logs showed floors on two machines, and nothing else. So a throwaway build logged each chunk's oldest uncommitted record, its follower's state and the client's window.

One of thirty machines wrote a third as much as the others, and so lagged on all its 400 chunks. That cost nothing until another machine failed, and about 30 of those chunks needed it.
Their records then waited for 2 to 5 s, while its probes took 20 ms. Its log estimated a queue of up to 45 s, of records that it had fetched for other chunks. That queue made it drop appends, which it then had to fetch too.

I had guessed that the floor was offered too late, and then that the client's window was at fault. The window does fall to 3 to 5 pages, but raising it made everything worse.

## Options

Each row is one run on the same thirty machines: 35 s of load, and then the five fault phases. Their steal time varied from run to run, so only large differences count.
The last two columns are the slowest write of a loaded client, which includes its own backlog, and the longest stall of a light one.

| Variant | Writes/s a machine | Steady p99, ms | Slowest write, s | Longest stall, s |
| --- | --- | --- | --- | --- |
| Unchanged | 2,000 | 524 | 53 | 13.7 |
| Repair class, and fetched records wait while the log's queue exceeds 150 ms | 2,000 | 143 | 87 | 2.8 |
| That, and the client's target latency includes the round trip to the backup | 2,000, on 28 servers | 89,700 | 134 | 1.3 |
| That, and a follower that defers records raises the target by 300 ms | 2,000, on 29 servers | 47,000 | 123 | 1.3 |
| Unchanged; one disk limited to 80 MiB/s | 1,500 | 3,340 | 105 | 31.0 |
| **Repair class and a window**; the same limit | 1,500 | 54 | 25 | 4.3 |

- Waiting for a short queue keeps the queue at 150 ms. That is above the clients' target, so their windows shrank, and at the threshold where appends are dropped.
- The three losing designs are in 8b03f61e, and 45721cca removes them.
- The two rows with higher targets are flawed: I created the volumes before every server had joined, which overloaded the rest. Higher targets also lengthened every queue, so more followers lagged.
- `SlowBackupTest` has the case in the simulator. A needed write took 1,406 ms before. The class alone brings that under 100 ms, and the wait alone changes nothing.

**What it costs.** `bench/catch_up.py --kill none` rejoined after 5 s of absence in 0.8 to 0.9 s at a disk latency of 50 µs, before and after. At 2 ms it took 1.1 and 1.4 s before, and 1.0 and 2.0 s after.
At 10 ms it took 1.4 s before and 4.1 s after, once each: the window does not grow with the disk's latency. Of 180 seeds of the load sweep, 17 fail. Fifteen of those failed before; seeds 17 and 147 now reach 62 to 63% of the capacity after a narrow link, against a bound of 70%.

**What remains.** A machine with half of the needed disk bandwidth still cannot carry the busiest chunks that depend on it. Each chunk gets an equal share, so one with 230 writes/s builds a backlog in its client.
`cleat bench` has at most 8,192 requests in progress, and once that backlog has taken them, all its other writes wait too.

## Packets

Variants alternated every 10 s under 2,000 writes/s, three times each.

| Variant | Packets sent for each write | Cores of a machine |
| --- | --- | --- |
| Unchanged | 6.44, 6.49, 6.55 | 2.04, 2.05, 2.07 |
| **Barriers after four round trips** | 6.20, 6.29, 6.45 | 2.01, 2.03, 2.04 |
| That, and probes for checkpoint limits after 1 s | 6.20, 6.29, 6.32 | 2.01, 2.02, 2.04 |

The later barriers change nothing where a round trip is under 3.75 ms. Six packets is the floor while each of a write's six messages has a connection to itself, so 4.5 needs fewer peers or a delay of each write.
