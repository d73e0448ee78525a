# The roofline of one 16 KiB write

Figures are from 14 reserved cores of a 32-core virtual machine that was otherwise busy, on tmpfs, with TLS.
The same binary's depth-1 p50 varied from 76 to 146 µs within minutes, so most timings resolve only large
changes. Counts and profile shares were stable. The machine has no cycle or cache-miss counters.
[docs/performance.md](../docs/performance.md) has the figures from an idle machine.

## Counts

At depth 1, in steady state. The servers' system calls and context switches are from `perf stat`, their
allocations from a counting `operator new` (at 2,000 writes/s, with some batching), and the rest from the code.

| For each write | Client | Primary | Each backup | Servers, measured |
| --- | --- | --- | --- | --- |
| `send`; `recv` | 1; 1 | 3; 3 | 1; 1 | 5.0; 5.0 |
| `io_uring_enter`, to learn of readiness | 1 | 3 | 1 | 5.1 |
| `pwritev`, log and image | | 2 | 2 | 5.7 |
| `lseek`, to find holes on tmpfs | | 1 | 1 | 2.7 |
| Packets sent | 1 | 3 | 1 | 5.0: no bare acknowledgment |
| Context switches | | | | 0.02 |
| Page faults | | | | 0 (9 before) |
| Allocations | | | | 74 |
| AES-GCM passes over the payload | 1 | 3 | 1 | |
| CRC32C passes (receipt, log, checkpoint) | 1 | 3 | 3 | |
| Copies by the kernel (socket, log, image) | 1 | 5 | 3 | |
| Copies by Cleat (API, frame, log blocks, checkpoint) | 2 | 5 | 3 | |

## CPU of the three servers

Microseconds for each write: the measured total times the shares of a `perf record -g` profile. "Before" is
commit 098f752 (`t6`, four clients, three shards a server, 32,000 writes/s). "After" is `t6` with three
clients and two shards (39,000 writes/s), and includes the store's and the client's changes up to 0675a1d.
The set-ups differ, so compare the parts and not only the totals.

| Part | Before, peak | After, peak | After, depth 1 | Limit |
| --- | --- | --- | --- | --- |
| `send`, with the receiver's half of loopback TCP | 18 | 16 | 34 | 16 |
| `recv` | 15 | 11 | 10 | 11 |
| tmpfs writes on the loop | 17 | 25 | 27 | 18: six writes of 3 |
| io-wq workers and `io_uring_enter` | 33 | 3 | 3 | 0 |
| AES-GCM | 10 | 7 | 6 | 6.5: five passes of 1.3 |
| CRC32C | 11 | 8 | 11 | 1: one pass a replica, in cache |
| `memmove` | 16 | 6 | 4 | 0 |
| Allocator | 17 | 7 | 10 | 0 |
| Other kernel work, such as page faults | 12 | 3 | 5 | 0 |
| Cleat's own code | 50 | 31 | 35 | |
| **Busy** | **198** | **116** | **146** | **53** |
| Spinning | 22 | 41 | 170 | |

The TCP limits are the measured values, as Cleat adds nothing to them. So a budget of 75 µs leaves 22 for
everything that now takes 63. No single item is left to remove: no function of Cleat's has 1% of the profile.
The samples sit on first loads of data that has gone cold, since each write moves about 100 KiB through a
1 MiB L2 cache. The checkpoint's CRC pass, over a payload that has waited in memory, costs four times the pass
at receipt.

## Distance from the limits

T6, T7 and T9 are from d0e4140. The other ranges span the runs since 607c8ec that had no page faults.

| Target | Goal | Here | Limit | What lies between |
| --- | --- | --- | --- | --- |
| T5, memory, p50 | 185 µs | 87 to 147 | 64: two round trips and a write | Bookkeeping, and the second backup's `send` |
| T1, p99 | 350 µs | 270 to 690 | About 130: twice a round trip's p99, and a write | Queueing behind other writes and checkpoints; the busy host |
| T2, p50; p99 | p99 500 µs | 256; 580 to 1,070 (8 volumes, one client) | 226 (p50) | A commit waits for its volume's previous one, of up to 128 KiB |
| T7 | 75 µs | 137 to 170, of which about 120 to 150 busy | 53 | The table above. Spinning counts too, unless every shard is saturated |
| T6, memory | 100,000/s | 36,000 to 44,000 on 6 shards | 103,000 on 12 shards at 116 µs | Uneven load: shards spin for 13 to 26% of the time at peak |
| T9, slowest write | 1 ms | 1.7 to 2.2 | | See below |

## The slowest 1%

In the order in which they were found:

1. **Waking a halted virtual CPU**, up to 2.7 ms for each sleeping thread
   ([light-load-latency.md](light-load-latency.md)).
2. **Page faults**, nine for each write. Fixed below.
3. **io-wq workers.** In T2, waking them and being preempted by them were among the largest items in loop
   iterations of over 100 µs. On tmpfs, checkpoint overwrites now run on the loop (b4f14ba).
4. **Bulk slices ahead of small messages.** Fixed below.
5. **More spinning threads than cores.** With four client processes, 17 to 21 threads on 14 cores, T2's p99
   was 9 to 97 ms, against 1.2 ms with one client process. A scheduler trace showed waits for a CPU of up to
   3.3 ms, and at d0e4140 that is about what remains: a p99 of 2.9 and 4.3 ms. Which change removed the rest is
   not known. I suspected that `sched_yield` does not cross processes, but it does so in 2 µs on this kernel.

### T9, traced

System calls of one trial, before 6573712, in µs from the client's first `send`. Tracing slowed it.

| Time | Event |
| --- | --- |
| 0 to 260 | The generator makes the 40 small writes, and the client sends them |
| 240 to 1,050 | The primary admits, forwards and logs them: 20 µs each, with caches cold after 50 ms |
| 680 to 1,120 | The backups' acknowledgments arrive |
| 1,160 to 1,430 | **The primary receives and checksums the 512 KiB write instead of reading them** |
| 1,440 to 1,620 | It commits and answers |

The trial starts about 300 µs earlier, when the generator makes and submits the 512 KiB write. That and the
primary's 40 × 20 µs exceed 1 ms on this host, so T9 needs a lower cost for each record, not another order.

## Changes

### Page faults (cef1cb6, b4b1bb3, d08dc55)

mimalloc returns free pages to the kernel after 25 ms, so payloads were mostly written to new pages. Two
alternating runs at 6,000 writes/s:

| | Faults/s | p99, µs | p99.9, µs |
| --- | --- | --- | --- |
| Default | 56,800; 49,300 | 383; 1,688 | 2,703; 5,669 |
| Return pages after 10 s | 204; 121 | 362; 532 | 823; 1,237 |
| And huge pages | 49; 106 | 274; 545 | 553; 1,044 |

Under the database mix, 274 to 1,010 faults a second remained, in each thread's first 32 MiB, which mimalloc
maps lazily. Mapping that in huge pages too left none. Its effect on the p99 is not resolved: 811, 1,352 and
786 µs before; 1,065, 631 and 987 after.

The costs: resident memory stays at its peak, and is about 40 MiB higher. While the heap grows, the first
touch of a huge page can stall a shard; loop iterations that did so averaged 8 ms in one profile.

### Bulk slices wait for other work (6573712)

The loop used to follow each iteration with bulk slices for half of that iteration's time. It now stops as
soon as an event is pending, until the slices have waited through 1 ms of other work.

| Alternating runs, µs | Before | After |
| --- | --- | --- |
| T9, p50 | 1,843; 1,835; 1,614 | 1,475; 1,663; 1,483 |
| T9, slowest | 2,491; 3,182; 2,902 | 2,431; 2,233; 2,055 |
| T8, p99 | 844; 1,409 | 610; 1,532 |

The cost is up to 1 ms more for a bulk transfer on a busy shard. Its bandwidth was not compared.

### Reno instead of BBR (1b29171)

| Two alternating runs, µs | BBR | Reno |
| --- | --- | --- |
| 6,000/s, p50 | 178; 158 | 129; 133 |
| 6,000/s, p99 | 688; 688 | 485; 549 |
| Depth 1, p50 | 105; 125 | 124; 104 |
| T8, p99 | 1,270; 1,139 | 1,008; 1,483 |

The evidence is weak, and from loopback only. The other reason is BBR's design: it paces at an estimated
bandwidth, and periodically cuts the window to four packets, fewer than a 16 KiB write needs at an MTU of
1,500. Reno fills queues and backs off on loss, so it would be worse on a long or lossy path.

### Not timed alone

Payloads of whole blocks take an exact, aligned size class, 16 KiB instead of 20 (905bea6). A coroutine frees
its frame when it finishes (e70ada5).

## Failures, and what was not built

| Idea | Result |
| --- | --- |
| tcmalloc or jemalloc. 4% of the profile is one load in `operator new`, of a cold free-list link | Allocator share in two runs: mimalloc 6.6, 5.4%; tcmalloc 6.1, 5.3; jemalloc 5.1, 5.2, with 20,000 or more faults/s. Busy time relative to AES was the same |
| Encrypt from, and decrypt into, the payload's own buffer | Not built: those copies are 1.4% of the profile, part of it cache misses that would only move |
| Multishot receive; sends through the ring | Not built: `io_uring_enter` is 1% of the profile, and the time of `send` and `recv` is in TCP and its copies |
| Link-time optimization | Not tried: Cleat's own code is a quarter of the busy time, and a gain of a few percent could not be resolved here |
