# Commits and throughput through NBD and a mount

## Problem

A database reaches a volume through `cleat nbd` or a mount, so its commits, page bursts and bulk writes share one volume and one
thread. With the `t16` preset (500 commits/s, bursts of 64 pages, 2 MiB writes), commit p99 was 4.5 ms through NBD, 3.1 ms through a
mount and 2.4 ms through the C API. So most of the wait was not in the gateways. A volume with 16 page writes in progress had used up
its [priority budget](scheduler.md), and its commits queued behind the rest of the burst.

One NBD client also wrote only 24,000 pages/s, against over 50,000 through the C API.

**Every figure here is from a machine that was also compiling.** With no pages at all, commit p99 ranged from 0.9 to 7.6 ms. The
comparisons alternate, and the p95 shows more than the p99. None of these runs shows that the target of 0.8 ms is met, and the
disk was not measured. They are runs of a few seconds, without a real disk, of the loads of `bench/run.py --targets T16 NBD`.

## Which writes are commits

| Option | Result |
| --- | --- |
| The application marks them | Rejected. An unmodified database on a mount cannot |
| The FUA flag alone | Rejected. Every reply means durable, so a client need not set it |
| Small writes | Rejected. Commits and pages overlap in size |
| A budget of 4 pages, so that less of a burst precedes a commit | No gain on top of the next option: see below |
| **A write whose source has nothing else in progress has a budget of its own** | Chosen. A log is written one request at a time, and a burst is not |

The wire format is unchanged. The primary bounds the sum of both budgets, so a volume that calls every write serial gets 32 page writes
in the foreground instead of 16. That is the cost. A first version doubled the primary's budget for reads too, by mistake.

Commit latency in ms, each run:

| Interface | Version | p50 | p95 | p99 |
| --- | --- | --- | --- | --- |
| NBD | One budget | 0.33, 0.63 | 1.33, 2.57 | 2.4, 6.0 |
| | **Serial writes** | 0.40, 0.38 | 0.86, 0.82 | 1.3, 1.8 |
| | Serial writes, 4 pages | 0.38, 0.41 | 0.91, 1.32 | 1.7, 10.1 |
| | Serial writes, commits alone | 0.32 | 0.63 | 2.0 |
| Mount | One budget | 0.42, 0.47 | 1.28, 1.65 | 2.4, 3.8 |
| | **Serial writes** | 0.38, 0.41 | 0.95, 1.11 | 1.7, 2.4 |
| | Serial writes, 4 pages | 0.41, 0.41 | 1.16, 1.06 | 2.2, 2.1 |
| | Serial writes, commits alone | 0.41 | 0.89 | 2.0 |

Page p99 did not rise: 5.0 and 11.3 ms before and 4.9 and 6.3 ms after through NBD, and 6.1 and 8.0 against 4.3 and 8.2 through a mount.

## The gateway's thread

Encrypting and sending backlog and bulk writes already runs in slices. Receiving them from the application does not: NBD reads up to
256 KiB at a time, and a mount up to eight requests of 1 MiB. Two designs addressed that. Both are in the commit "Add switches for
experiments on the gateways", and the next one removes them.

- **Slices.** An NBD connection with writes in progress is read in backlog slices of 64 KiB. A mount reads one request for each iteration.
- **Second thread.** NBD's sockets, copies and checksums get a polling thread of their own, which posts requests to the client's.

These runs had a load average of 65 to 140 on 32 cores, and do not even resolve the gain above. Commit p95 in ms:

| Interface | One budget | Serial writes | With slices | With a second thread |
| --- | --- | --- | --- | --- |
| NBD | 7.4, 3.2, 7.4 | 4.8, 9.7 | 3.3, 6.1 | 4.7, 7.8 |
| NBD, later | 2.9, 3.2, 1.8 | 2.6, 2.5, 2.1 | 1.5, 2.1, 1.7 | |
| Mount | 6.3, 3.1, 5.7 | 6.8, 2.9, 5.1 | 4.5, 5.0, 5.8 | |

The second thread showed no gain, and costs a core. Through NBD, slices lowered the p95 in all five pairs, so **they are the next
thing to try** on an idle machine. They are not kept yet, because their cost was not measured: they should delay a commit that shares its
connection with pages, and may slow bulk writes.

## NBD's write rate

`perf` of the gateway under fio, with 8 connections at depth 8, shows no single cause:

| Work | Share of samples | Also with the C API |
| --- | --- | --- |
| TCP sends to the chunkservers | 23% | Yes |
| Receiving and dispatching their responses | 11% | Yes |
| AES-GCM | 7% | Yes |
| Sending NBD replies, three quarters of it waking fio or yielding to it | 15% | No |
| Receiving from the Unix socket | 13% | No |
| A copy and the checksum | 4% | On the caller's thread |
| One `poll` for each other connection before each write ([hangups](nbd-hangup.md)) | About 4% | No |

The gateway got only 0.7 to 0.9 cores. The profile shows it being descheduled in `sendmsg`, which suggests that the kernel runs the woken
client on the sender's core. The C API has neither that wake-up nor the socket copies. Thousands of 16 KiB writes/s, each run.
The first series had several shards for each chunkserver, and the second had one.

| Version | First series | Second series |
| --- | --- | --- |
| Unchanged | 18.8, 23.9, 31.8 | 21.7, 22.3, 24.2 |
| **One `poll` for all connections** | 21.5, 29.6, 25.2 | 22.1, 25.0, 15.4 |
| That, and replies batched in a backlog slice | 23.8, 29.3, 23.5 | |
| That, and receiving in slices | | 26.5, 23.6, 22.8 |
| That, and a second thread | | 21.2, 12.5, 15.0 |
| C API at depth 64 | 44.9, 50.8, 53.0 | |

The single `poll` is kept because it replaces seven system calls with one and orders connections as before. Its gain is within the noise.
**The gap to the C API remains.** So do the 60 µs that NBD adds to a read, for which no run was precise enough.

## The generator

It submitted requests strictly by due time, so a commit waited in the generator behind a burst. Sources that are due now take turns.
Latency still counts from the due time. This gain was not measured separately, and all versions in a table have the same generator.
