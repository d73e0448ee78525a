# Finding slow nodes

## Problem

Among 600 machines one is nearly always slow, and most large volumes have a primary on it. The controller noticed only a disk whose log
writes averaged over 20 ms. It gave primaries to a node with 50 ms of network delay (K312), and left them on one that lost 2% of its
packets (K313). `bench/tail.py` showed commit p99s of about 150 ms with that loss, and 23 ms with pauses of 20 ms, without one handover.

## Who measures

| Option | Verdict |
| --- | --- |
| Clients report their latency for each primary | Not built. A reaction within 5 s needs a report each second from 24,000 clients. They stop seeing a node once its primaries have moved, and their own links must be discounted |
| Primaries time their appends | Not built. That includes queueing, bulk records and any deliberate deferral of the third copy, and says nothing about an idle node that is about to get primaries |
| Control threads time their pings | Not built. They use another thread and another connection than commits, so they miss a starved shard, and the wait behind a lost segment |
| **Shards probe their peers on the lane of commits, and sample their own log and timer** | Built. The probe is `kBarrier`, which 0.2.0 answers too |

A node sends 100 probes a second under load, whatever its number of peers. That is 1.6% of its packets at 2,000 writes/s, by calculation.
The price of leaving clients out is that a link which is slow only between clients and a node goes unnoticed.

## The baseline

A probe has two ends. Among nine nodes, a slow one is in a sixth of each peer's samples, so the median of the nodes' p99s is as high as its own.
A median over each node's links avoids that, but a link has about eight samples a second in a fleet, too few for a loss of 2%. So the
samples are pooled, and the baseline has only those between the faster two thirds of the nodes. That also finds a whole slow rack out of three.

One fixed percentile does not cover the faults: a delay moves every sample by a little, and loss moves a few by 200 ms. The test
therefore runs at every power of two. [The controller's README](../src/controller/README.md#slow-nodes) has the rules.

## False alarms

Four healthy clusters ran beside builds, on 20 cores with a load average of 35 to 70. Each row is one run.

| Rules | Time | Nodes marked slow: database mix on 3 nodes; on 9; on 3 with a real disk | Flood of one chunk, 4 nodes |
| --- | --- | --- | --- |
| Every finding weighs 1. A node's own load raises its limits in proportion | 60 s | 0; at least 1; 0 | 0 |
| Findings below 8 ms weigh less, unless they cover half of the samples | 180 s | 0; 0; 0 | 6, as the flood's primary moved |
| And own load raises the limits by its square | 70 s | 0; 0; 0 | 0 |

All 44 findings of the mix in the second run were at 1 to 4 ms, and covered at most a quarter of the samples. A weight by the added mean
latency was tried first: it took 6 s for a node that pauses for 20 of each 100 ms.

A fixed prior for the noise then let four findings in a row mark a node on a simulated busy host, and delayed real detections. A lack of CPU time is now weighed against the
late timers of the other nodes, which are known from the first second. With that, none of 40 simulated runs and none of the four clusters (80 s) marked a node.

**Handovers made nodes slow, which caused more handovers.** At 27,000 replicas a node, the target of the balancer stalled often enough to be marked, and lost
its primaries again. A second node followed. So a lack of CPU time no longer counts just after many primaries have moved.

**A primary that fills its own link is not slow.** The tests of K29 and K86 send requests of 32 MiB over links of 80 Mbit/s and 1 Gbit/s with a queue of 20 ms. That load
is too low to raise the limits, and both primaries were marked. Findings below 50 ms now do not count while a node serves mainly bulk requests or sends a copy.
A real delay of that size is then found only afterwards.

## A slow backup

Commits do not wait for it. Reads did: a primary asked the backup that had confirmed last, and the other only after 10 to 20 ms. With 1 ms of delay
each way, the simulator's p99 stayed at 2.2 to 2.3 ms after the primaries had moved. A primary now switches if the other backup's probes take less than half
as long, and that p99 is under 1 ms. Asking both always would double the messages of each read.

## Results

`bench/tail.py --duration-s 20`: nine chunkservers, reference profile, 6,000 writes/s, an idle 32-core machine with about 19 cores in use. One run each, before
direct handovers and before the last change of the weights. Latencies are in ms, and of commits unless stated. The last five columns begin 5 s after the fault.

| Fault | First 5 s: p99; read p99 | Usual p99 after | p99 | p99.9 | Worst volume's p99 | Longest stall | Read p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | | | 0.82 | 1.3 | 1.0 | 48 | 0.49 |
| Disk, 2 ms | 1.8; 2.3 | 0 s | 0.95 | 3.5 | 2.9 | 14 | 0.50 |
| Disk, 20 ms | 0.71; 20 | 0 s | 0.72 | 1.2 | 0.84 | 13 | 0.36 |
| Disk, 200 ms | 1.0; 466 | 0 s | 0.80 | 1.4 | 0.98 | 19 | 0.42 |
| Delay, 2 ms | 8.9; 4.3 | 3.5 s | 0.88 | 1.5 | 1.0 | 15 | 0.45 |
| Delay, 50 ms | 2,600; 101 | 3.5 s | 0.82 | 1.2 | 0.95 | 18 | 0.41 |
| Loss, 2% | 171; 122 | **5.5 s** | 0.81 | **127** | **20** | 183 | 0.44 |
| Pauses, 20 of each 100 ms | 19; 13 | 4.5 s | 0.71 | 0.98 | 0.80 | 12 | 0.37 |
| One core, shared with two busy processes | 3.1; 1.6 | **Not found** | **3.6** | 5.9 | 4.9 | 15 | 1.8 |

A slow disk delays only a primary's reads, since its two backups commit without it.

**The shared core is a miss (K410).** Only 3 to 6% of that node's probes take over 1 ms, which is also what a busy host does to healthy nodes. The probable reason is that the
scheduler runs a waking thread at once, and preempts it during longer work. With the present weights, three runs on a busy machine found it once, after 12 s.
The next thing to try is the thread's wait in the run queue, from `/proc/thread-self/schedstat`, which needs no sampling.

With stubs that send such reports, the leader used 4.7% of a core at 600 nodes and 80,000 chunks, against 3.0% without reports. At 1,000 nodes and
1,000,000 chunks it used 7.0% (`bench/control_plane.py`, one run each on a busy machine). The probes' cost on a chunkserver was not measured.

## The wait for a core

**Built and then removed.** Each shard reported its thread's run time and run-queue wait from `/proc/thread-self/schedstat`. Nodes were compared by the wait for each second of run time. By the wait alone,
the only loaded node of a busy host would stand out from the idle ones.

In [one run](disturbances.md), this rule marked the node that shares its core, and the p99 was usual 7.25 s after the fault. That misses 5 s, so K410 stays open. The node's last reported wait was 6% of the time, barely above the limit of 5%.
A lower limit was not tried. No alternating runs showed a gain, and one more rule can cause needless handovers. The commits are "Find a node that shares its core by its wait in the run queue" and "Remove the run-queue rule".

## Late timers, and the busiest node (K410)

A trace of each period on an idle machine explained the misses above.

- **The shared core.** 5 to 9% of that node's timers were 1 ms late in every second, against under 0.05% on the others. But timers only named the cause of another finding, and only 0 to 5% of its
  probes and log writes were slow. So one period in six had no finding, each finding weighed 0.7, and the p99 was usual after 6.5 s. Late timers are now a finding of their own, with the weight 1.
  That needs no `/proc`. It requires 32 times the usual share, so it does nothing on a busy host.
- **The disk of 2 ms.** The benchmark disturbs the primary of the busiest commit log, which had 1.4 to 2.0 times the mean load. From twice the median, own load raises the threshold to 4 ms, which is the likely cause of that miss.
  A load that a node has just served without a finding now explains no delay of half of its samples. A smaller share is still excused, because a flood's primary has those in some seconds and not in others.
- **The benchmark's prefill** is a bulk load, after which short delays do not count for 8 s. The fault came about 3 s later, so the earlier 7.25 s may include that wait. The warm-up before such faults is now 6 s.

K410 stays open for a node with under 3% of late timers, or with twice the median load. A node that is slow only for clients is K560. Both have an expected failure in the simulator.

## All nodes short of CPU (K491)

On [thirty overloaded machines](fleet-cpu.md#rehearsals), nodes were marked in turn, which caused 2,373 handovers. Each is the worst for some seconds, and no other has CPU time to spare for its primaries.
Two simulator tests reproduce it: every process waits for a core, and each node in turn waits 30 times as long, or gets a delayed link. Before the fix, four of six nodes were slow at the end of the second.

| Option | Verdict |
| --- | --- |
| Judge no node during a shortage | Not built. A failing disk would keep its primaries whenever the cluster is busy |
| Keep a marked node slow until the shortage ends | Not built. Among three nodes, the other two would have half as many primaries again for that long |
| Ignore findings with the cause `cpu`, and those that cover under half of the samples. Limit the others to a tenth of the nodes in 10 min | Built first. A lossy link delays fewer samples, so it could go unnoticed |
| **The same, but a finding over 128 ms counts at any share** | Chosen |

The limit is needed because the kernel's network stack waits for a core too, which no timer of the shard shows. The cost is that a node which is much shorter of CPU than the others keeps its primaries during a shortage.

## The balancer undid a release (K481)

A primary with a slow disk released its chunk. Its node then had no primary and another had two, so the balancer moved the chunk back. A replica releases for slowness only once in 5 minutes, so a read then took 27.6 s.
The balancer now passes over that process for the same 5 minutes. Wrong guess: that noise on a busy machine had delayed the detector.

## Why `LossyLinkAmong3` fails after some changes

That test is deterministic for one commit, but most changes give it another execution. With 60 other seeds, two failed its check that no failover occurs. In both, the first losses hit the pings to both backups at once, and outlasted the short support (L4).
With the long support requested beforehand, one of 90 seeds still failed: a handover's successor needed a block copy, and declined (P5). Both are valid on a lossy link, and the node lost its primaries in time. The test is unchanged.
