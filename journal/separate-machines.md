# The fleet on separate machines

The method is in [bench/README.md](../bench/README.md#separate-machines), and the results are [below](#all-runs). This is what the machines found that one
machine had not. Every figure is from one run, with three cores a machine unless stated.

## A floor that can be compared

"Two round trips and a durable write" gives no p99, because percentiles do not add. A light probe beside Cleat would
share its CPU shortage and flatter it; an idle probe would ignore that the tunnel slows under load. So `cleat-relay`
carries the same bytes to three logs. Its p50 was 5.8 ms at 200 writes/s a machine and 10.5 at 2,000.

## Bottlenecks, in the order found

| Symptom, on six machines at 2,000 writes/s | Cause | Change | After |
| --- | --- | --- | --- |
| First writes stalled for 10 to 26 s, and the `log` stage averaged 2 s | With 170 active replicas, each checkpoint is small and waits for several syncs. Eight at a time could not empty the log | 64 at a time ([pacing](store-checkpoint-pacing.md)) | p99 163 ms, from 17 s |
| The `admission` stage averaged up to 2 s; p99 9.8 s even with 8 cores | The first flood isolation took jitter for contention, and a busy volume on a 10 ms path for a flood. Injected latency has no jitter, so it did not reproduce this | Blame needs a high rate ([isolation](volume-isolation.md)) | p99 32 ms with 8 cores, 91 with 3 |
| p50 28 ms against the floor's 10 | CPU | None | 8 to 10 ms with 8 cores |

Wrong guesses for the last row:

| Guess | Test | p50, ms (28 before) |
| --- | --- | --- |
| Polling starves the tunnel | `polling = false` | 32 |
| BBR paces many slow connections | Cubic | 30 |
| The loop device's flushes | The disk beneath it | 24 |
| Probes double the packets | Counted 7,400 to 10,000 a second, against the floor's 8,400 to 11,700 | |

What pointed to CPU: the `follower` stage took 16 ms where the `log` stage took 4, the p50 fell to 6.8 ms at half the
rate, and the median machine never showed more than 2.3 busy cores of 3, whatever was offered.

## What these runs left open

**Overload causes failovers.** One saturated machine delays its pings by over 500 ms, or its log by seconds. Its peers
then withdraw support, and the recoveries time out behind the same queues. In the first 150 log lines of each of about 630
chunkservers there were 11,000 withdrawals and 9,700 recoveries without progress. Throughput falls as well: six machines
completed 2,000 writes/s each when offered that, and 1,650 when offered 3,000. A timeout that follows the measured ping
delay seemed the obvious next step. [overload.md](overload.md) removed the queues instead.

**A single machine decides the tail.** Among 156 machines at 1,000 to 1,400 writes/s, the `log` stage averaged 2 to 7 ms on most, and
60 to 150 ms on seven. Three of those had ordinary steal time and disk latency, so their cause is unknown. Each run begins
by discarding its working set, which is a suspect.

## Mistakes in the run of 600

- Creating the volumes and starting the command took longer than the schedule allowed. The floor runs and the first two
  loads began up to a minute apart, so the floor is unusable, and the leader was killed under a quarter of the load.
- Each controller asked who led, and then killed itself if it did. One that asked late was the successor, so two were killed,
  and all three in a fleet of 30 beside it. The choice is now made seconds before the kill.
- The run could be afforded only once.

## After overload control

The loads were repeated on new three-core machines, once each, with the changes of [overload.md](overload.md) and the
second round of [roofline.md](roofline.md) together.

| Machines; offered writes/s each | Completed, before | After | The history's longest stall, before | After |
| --- | --- | --- | --- | --- |
| 6; 3,000 before and 4,000 after | 1,654 | 3,295 | 9.7 s | 0.87 s |
| 30; 2,000 | 1,732 | 1,874 | | 0.48 s |
| 30; 4,000 | Not run | 2,227 | | 0.57 s |
| 120; 2,000 | 1,620 | 1,578 | Over the limit of 15 s | 0.58 s |

The 120 logs had one withdrawal and nine primaries that gave up on their disk. I expected the rate of 120 to rise too. It
did not, probably because each client has chunks on the slowest machine, and waits for it.

A mistake: volumes were created before all chunkservers had joined, so I deleted and created them again, and left the earlier
histories in place. The checker then reported about 1,270 stale reads on each of the four machines that had one, and none on the
other two. In all 40 that it printed, the missing write was to the deleted volume.

## All runs

| Machines | Offered writes/s a machine | Completed | p50, ms | p99, ms | The floor's p99, ms | Ratio (target: 1.5) |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 1,000 | 1,004 | 8.0 | 28 | 17 | 1.7 |
| 30 | 1,000 | 997 | 13 | 47 | 28 | 1.7 |
| 120 † | 1,000 | 1,002 | 29 | 228 | 72 | 3.2 |
| 600 † | 1,000 | 1,001 | 24 | 118 | Not obtained | |
| 6 | 2,000 | 1,993 | 21 | 79 | 44 | 1.8 |
| 30 | 2,000 | 1,874 | 50 | 15,569 | 173 | Overloaded |
| 120 | 2,000 | 1,578 | 826 | 20,804 | 200 | Overloaded |
| 600 † | 2,000 | 1,458 | 1,619 | 18,925 | Not obtained | Overloaded |
| 6 | 4,000 | 3,295 | 1,661 | 16,173 | Not run | Overloaded |
| 30 | 4,000 | 2,227 | 10,066 | 26,038 | Not run | Overloaded |
| 6, with 8 cores † | 1,000 | 1,009 | 5.7 | 19 | 14 | 1.4 |
| 6, with 8 cores † | 2,000 | 2,006 | 9.8 | 37 | 40 | 0.9 |
| 6, with 8 cores † | 3,000 | 2,996 | 14 | 70 | Not run | |

- No verified read was wrong. No history broke a rule on data, except that the check is void for four machines of the
  rows of six, whose volumes were [deleted between two runs](#after-overload-control).
- An overloaded client queues its own requests, which is the p99 above. A light client beside it waited for at
  most 0.9 s, and at 120 machines 9 of 16,000 chunks failed over.
- **The rows of 600 predate [overload control](overload.md), and were not repeated.** In the overloaded one 24,834 of 78,000
  chunks changed epoch, and the history check failed its 15 s stall limit on 5 machines, with stalls of up to 33 s.
- The row of 600 machines at 1,000 writes/s includes a chunkserver that was killed while 525 of the clients ran; at
  most 587 ran at once. The controller leader and its successor were killed in the run before, while 152 ran. The
  longest stalls were 10.8 and 8.3 s, and 7.9 s with no fault, so they cannot be attributed to the faults. Killing
  the leader of 6 and of 30 machines under full load changed neither the p99 nor the longest stall for the worse.
- At 600 machines a chunkserver used 0.5 cores, 185 MiB (at most 615) and 540 descriptors. Creating the 4,200
  volumes took 59 s. The results of two machines could not be collected.

Each row is one run of 10 to 20 s with default settings. The rows marked † and all floors are from commit `ff7dda9`, or
`2beb8ad` for 120 machines, whose floor lacks up to 18 of them. The others are from `259ca68`, or `e32317b` for 120, on other
machines than their floors. Machines differ in speed by up to a factor of two, so those ratios are approximate.
