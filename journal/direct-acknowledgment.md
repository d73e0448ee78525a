# Direct acknowledgment

**Not adopted.** Commit e2dfc85 is the prototype, and 5e85f48 removes it. It saves the network leg that it should: 30 to 50 µs
with legs of 25 µs, and a quarter of a write between distant machines. But no gain in the commit p99 on a disk was resolved on a fast
network, it saves no core, and it costs a fifth more packets. It is worth reviving where the network takes as long as the disk.

## Problem

A write takes four network legs: to the primary, to a backup, back to the primary, and back to the writer. If each replica tells the
writer when its record is durable, the writer can count the quorum itself after three. That takes up to nine messages instead of six.

## The prototype

| Part | Rule |
| --- | --- |
| Notice | A voter sends `(chunk, epoch, seq, writer_epoch, request_id, voter_index)` when a record from the append path is durable, if it can vote and still follows that epoch. A backup sends its status first |
| Voter index | The primary has 0, and puts a backup's in the append. A learner gets none |
| Completion | On the primary's reply, or on two notices of one record with different indexes. At the primary, only statuses commit a record |
| Reads | A read first waits for the overlapping records that notices may have acknowledged. Block status reports such a write as data |
| Subscription | Routes list all members. The writer subscribes at each, and renews that while it writes. A shard keeps the highest `writer_epoch` for 10 s |
| Loss | A notice is never repeated, and is dropped behind a backlog of 256 KiB |

Three choices keep its cost low. Only foreground writes ask for notices, so a backlog has none. The primary sends none for a record that
it has just answered. Reads wait only for records with notices.

## Measurements

One shard and default settings, on otherwise idle VMs whose hosts share their disks. `cleat-load` with one process ran the database mix (`t2`)
on 20 volumes of 20 chunks. Depth 1 is `t5` on one volume, and the peak is 16 KiB writes at depth 16 on each of 20. An uncommitted patch switched
the writer's request for notices at run time, so the runs alternate in one cluster. Every read was verified, and the data was read back.

Each cell is **without → with** notices: the median of the runs, and for the p99 the worst in parentheses. Latencies are those of the commit class.
*Better* counts the pairs in which notices had the lower p99. Packets are all TCP segments for each write, those of its two reads included.

Three servers and the client on one VM of 8 cores, with 1 GiB of data:

| Profile and load | Pairs | p50, µs | p99, ms | Better | Packets |
| --- | --- | --- | --- | --- | --- |
| **Disk, 2,000/s** | 24 of 3 s | 495 → 465 | 2.35 (5.9) → 2.32 (6.1) | 12 | 17.1 → 20.7 |
| The same | 4 of 10 s | 662 → 597 | 5.2 (6.0) → 4.0 (6.2) | 3 | 16.9 → 20.2 |
| The same, `--network-latency 25us` | 20 of 3 s | 557 → 506 | 2.62 (5.4) → 2.36 (5.5) | 13 | 17.4 → 21.3 |
| The same, `--polling=false` | 6 of 3 s | 1,039 → 897 | 6.3 (8.7) → 5.3 (7.5) | 3 | 15.7 → 18.2 |
| **Disk, 6,000/s** | 8 of 3 s | 846 → 932 | 12 (101) → 13 (74) | 3 | 16.4 → 18.2 |
| The same | 4 of 6 s | 1,041 → 944 | 24 (55) → 16 (52) | 2 | 16.0 → 18.2 |
| Disk, depth 1 | 4 of 2 s | 390 → 443 | 1.6 (5.2) → 2.1 (3.5) | 2 | 6.3 → 10.6 |
| Reference, 2,000/s | 4 of 10 s | 286 → 251 | 0.61 (0.68) → 0.61 (0.65) | 3 | 17.0 → 21.3 |
| Reference, 6,000/s | 4 of 6 s | 291 → 242 | 0.80 (0.86) → 0.64 (0.79) | 4 | 17.1 → 20.6 |
| Reference, depth 1 | 4 of 2 s | 253 → 216 | 0.36 (0.41) → 0.30 (0.38) | 4 | 6.2 → 10.9 |
| Memory, 2,000/s | 4 of 10 s | 135 → 120 | 0.50 (0.67) → 0.54 (0.98) | 2 | 15.8 → 19.7 |
| Memory, 6,000/s | 4 of 6 s | 231 → 359 | 3.3 (9.2) → 6.0 (31) | 0 | 15.1 → 16.1 |
| Memory, depth 1 | 4 of 2 s | 119 → 119 | 0.23 (1.4) → 0.21 (0.91) | 3 | 6.1 → 10.2 |

The servers poll, so their cores were equal within 3% in each row: 2.9 to 3.5. Without polling they were 1.38 → 1.44, which is 690 → 715 µs for each write and its reads.

Four VMs of 4 cores, one of them for the client and the controller, with 400 MiB on their disks. Their traffic is tunnelled, and a round trip
takes roughly 2.5 ms. Four pairs of 4 to 10 s; packets are those that the client's machine sent, probably with the tunnel's own, and the servers' CPU was not measured.

| Load | p50, ms | p99, ms | Better | Packets |
| --- | --- | --- | --- | --- |
| Depth 1 | 5.8 → 4.4 | 9.8 (12) → 8.6 (10) | 3 | 17.2 → 24.4 |
| Mix, 200/s | 5.2 → 3.7 | 13 (19) → 10 (11) | 4 | 27.4 → 33.2 |
| Mix, 1,000/s | 8.3 → 5.7 | 163 (646) → 43 (94) | 4 | 23.9 → 28.1 |
| Mix, 2,000/s (overloaded) | 58 → 22 | 5,300 → 4,400 | 4 | 23.1 → 24.6 |

| Peak, thousands of writes/s; four pairs | Without | With |
| --- | --- | --- |
| Disk | 16.0 (14.4 to 16.4) | 15.2 (11.1 to 18.5) |
| Reference | 25.9 (17.3 to 28.5) | 23.0 (17.9 to 25.2) |
| Memory | 27.9 (24.2 to 31.5) | 27.8 (27.4 to 29.2) |
| Separate machines | 7.5 (6.8 to 8.9) | 7.4 (6.2 to 10.6) |

Sending the notice before the status gained another 7 to 10 µs on the reference profile, and nothing that was resolved elsewhere.

## Choice

It is a close trade-off, and a clear win on a slow network. The fleet's network is the reference profile's, so the gain there is about 45 µs of a p99 that
the disk keeps at 1 ms or more. On the disk, notices had the lower p99 in 36 of 66 pairs of the mix, which chance explains. The costs are certain:

- Three or four more packets for each write, and more work for a shard that is short of CPU, as at 6,000/s on the memory profile.
- A writer connects to every member of its chunks, which is up to three times the connections.
- There are two places that decide a commit, and a read can wait for a write. Every later change to the protocol would have to respect both.

Wrong guess: that the wait would show in the reads' p99. No difference was resolved in any profile with spare CPU.

## What adoption would still need

The prototype passed 999 of 1,000 simulator seeds. In the other, a truncated log was formatted again at a smaller configured size, and the
check for its replacement expects the former size. The simulator's protocol monitor does not count two notices as an acknowledgment, and the rules above have no
mutations there or in the Spin model. Mixed releases were not tested: by design an old writer asks for no notices, an old primary
assigns no index, and an old backup sends none. The writer also never releases its connection to a former member.
