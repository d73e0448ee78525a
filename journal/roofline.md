# The roofline of one 16 KiB write

Unless stated, figures are from 14 reserved cores of a 32-core virtual machine that was otherwise busy, on tmpfs, with TLS.
The same binary's depth-1 p50 varied from 76 to 146 µs within minutes, so most timings resolve only large
changes. Counts and profile shares were stable. The machine has no cycle or cache-miss counters.
[release-figures.md](release-figures.md) has the figures of that time from an idle machine.

## Counts

At depth 1, in steady state. The servers' system calls and context switches are from `perf stat`, their
allocations from a counting allocator (at 2,000 writes/s, with some batching), and the rest from the code.
"Before" refers to the [second round](#the-second-round), except for page faults.

| For each write | Client | Primary | Each backup | Servers, measured |
| --- | --- | --- | --- | --- |
| `send`; `recv` | 1; 1 | 3; 3 | 1; 1 | 5.0; 5.0 |
| `io_uring_enter`, to learn of readiness | 1 | 3 | 1 | 5.1 |
| `pwritev`, log and image | | 2 | 2 | 5.7 |
| `lseek`, to find holes on tmpfs | | Only in new space | The same | 2.7 before |
| Packets sent | 1 | 3 | 1 | 5.0: no bare acknowledgment |
| Context switches | | | | 0.02 |
| Page faults | | | | 0 (9 before) |
| Allocations that reach mimalloc | | | | 10 (79 before) |
| AES-GCM passes over the payload | 1 | 3 | 1 | |
| CRC32C passes (receipt, log) | 1 | 2 (3 before) | 2 (3) | |
| Copies by the kernel (socket, log, image) | 1 | 5 | 3 | |
| Copies by Cleat (API, received frame, log blocks) | 1 (2 before) | 2 (4 or 5) | 2 (2 or 3) | |

## CPU of the three servers after the first round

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

After the first round. T6, T7 and T9 are from d0e4140. The other ranges span the runs since 607c8ec that had no page faults.

| Target | Goal | Here | Limit | What lies between |
| --- | --- | --- | --- | --- |
| T5, memory, p50 | 185 µs | 87 to 147 | 64: two round trips and a write | Bookkeeping, and the second backup's `send` |
| T1, p99 | 350 µs | 270 to 690 | About 130: twice a round trip's p99, and a write | Queueing behind other writes and checkpoints; the busy host |
| T2, p50; p99 | p99 500 µs | 256; 580 to 1,070 (8 volumes, one client) | 226 (p50) | A commit waits for its volume's previous one, of up to 128 KiB |
| T7 | 75 µs | 137 to 170, of which about 120 to 150 busy | 53 | The table above. Spinning counts too, unless every shard is saturated |
| T6, memory | 100,000/s | 36,000 to 44,000 on 6 shards | 103,000 on 12 shards at 116 µs | Uneven load: shards spin for 13 to 26% of the time at peak |
| T9, slowest write | 1 ms | 1.7 to 2.2 | | See below |

## The slowest 1%

In the order in which they were found. [small-write-tail.md](small-write-tail.md) attributes what remains.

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

System calls of one trial, before 6573712, in µs from the client's first `send`. Tracing slowed it. The load has since
changed ([small-write-tail.md](small-write-tail.md#t9-and-the-first-write-to-an-idle-chunk)).

| Time | Event |
| --- | --- |
| 0 to 260 | The generator makes the 40 small writes, and the client sends them |
| 240 to 1,050 | The primary admits, forwards and logs them: 20 µs each, with caches cold after 50 ms |
| 680 to 1,120 | The backups' acknowledgments arrive |
| 1,160 to 1,430 | **The primary receives and checksums the 512 KiB write instead of reading them** |
| 1,440 to 1,620 | It commits and answers |

The trial starts about 300 µs earlier, when the generator makes and submits the 512 KiB write. That and the
primary's 40 × 20 µs exceed 1 ms on this host, so T9 needs a lower cost for each record, not another order.

## Changes of the first round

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
| Decrypt into the payload's own buffer | Not built: that copy is 1% of the profile, part of it cache misses that would only move |
| Multishot receive; sends through the ring | Not built: `io_uring_enter` is 1% of the profile, and the time of `send` and `recv` is in TCP and its copies |

## The second round

The load is `t6` from four clients, on one cluster for each build, in alternating runs of 1.2 s. Identical runs
differed by up to 60%, so small changes are judged by their share of a `perf record -g` profile.

### One slow backup set the peak rate

I expected only a flat profile. But split by thread, one shard never spun, and the other five spun for 17 to 43% of
the time. That shard was falling behind as a backup, which nothing slowed down, since the other two replicas commit
without it. Each consequence added work:

1. Its peers retained records for it, overflowed their caches, read their logs back and copied entries forward.
2. Probes overtook the appends in its sockets, so it fetched records that were only late, and received them twice.
3. If the appends overtook such a fetch, the source checkpointed them and answered "not found", which started a block
   copy. That moves blocks to their alternate slots, so later checkpoints wrote to holes.

86df150 removes the last two. With fff8851 and 9d6e841, a shard reads a backlog from its peers ahead of its clients'
requests, so the queue forms in front of the clients. The first version exempted the administrator's role, which is
the one that the benchmark uses: I drew conclusions from it until `ss` showed 3 MB in each peer socket.

| Two shards a server | Without 9d6e841 | With it |
| --- | --- | --- |
| Writes/s | 34,800; 36,000; 39,600 | 46,200; 59,500; 38,200 |
| p99, ms | 50; 62; 47 | 36; 28; 48 |
| Fetches, block copies and log reads in the profile | On all six shards, in an earlier run | None |

The costs: **the slowest shard now limits the rate at once**, where the others used to run ahead of it for a while; a
client can wait for eight loop iterations; and plaintext connections have no roles, so they lack the rule.

### Each change

Shares of the servers' busy time, from the profiles before and after the change.

| Change | Gain | Cost |
| --- | --- | --- |
| 7638b42: the checkpoint uses the block checksums from receipt, and gathers adjacent payloads without a copy | CRC32C 6.6% to 3.3%. On tmpfs about half of that moves to the kernel's copy, which now takes the cache misses | A read from the cache verifies it first, 0.4 µs for 16 KiB |
| 5306518: encrypt from the payload's memory | The copy was 1.3 to 1.6%, and 3% of a read | A TLS record more for a payload of 4 to 16 KiB |
| 0d41e88: task states without atomic counts | Not resolved | No other thread may copy or destroy a `Promise` |
| 0f64b46: reuse the last 16 aligned buffers | Not resolved | Up to 4 MiB a thread |
| ec848e5: `operator new` takes the block that was freed last | Allocator 8.0% to 3.6% | Up to 4.5 MiB a thread |
| fa6789c: index lookups from the newest record; prefetching in checkpoints | The four functions with most misses, 4.1% to 2.4% | |
| 587bde6: no `lseek` where the table shows no hole | 2.4% to 0.1%; part of it warmed the cache for `pwritev` | tmpfs only |
| d214e69: the same reuse under glibc | A client's allocator 5.8% to 4.0%. Reads/s, with the two above: 216k, 181k, 216k to 237k, 244k, 230k | |
| Log blocks are checksummed from their aligned start | Encoding 16 KiB alone, 0.99 to 0.66 µs | |

7638b42 is also a fix. A checkpoint used to compute new checksums over cached payloads, and a read over the bytes that
it returned, so damage in the cache got a valid checksum. What remains is the time between a verification and the next
checksum: from receipt until the log block is encoded, if the record is later read from the log; and the copy that
merges an unaligned write.

### Large writes (18e1fd6)

A primary interleaved the slices of its two sends and of its log write, so all three finished last, and only then did
the backups begin to log. Now a frame is sent 2 MiB at a time. The first backup logs while the primary does the rest.
Three shards a server, with 9d6e841 in the second column too:

| | Before | After |
| --- | --- | --- |
| 1 MiB at depth 1, p50, ms | 2.74; 3.18; 3.15 | 1.61; 2.16; 2.23 |
| T8: 512 KiB writes/s | 1,648; 1,766; 1,444 | 1,555; 2,254; 1,845 |
| T8: 4 KiB p99, µs | 317; 303; 428 | 342; 251; 369 |

Other bulk work can wait about 1 ms longer. Each hop still receives a whole payload before it forwards or logs it:
forwarding earlier would give a record its `seq` before its checksum is verified.

### On an idle machine

32 vCPUs, default settings, three alternating runs. The later commit also has other work on the client and on floods.

| | 450de5d | 5739bad |
| --- | --- | --- |
| T6, four clients, writes/s | 52,500; 62,500; 73,100 | 68,100; 81,400; 82,900 |
| T7, four clients, µs | 230; 193; 165 | 176; 147; 145 |
| T6, one client, writes/s | 57,300; 57,800; 62,600 | **49,100**; 63,200; **49,500** |
| T10, four clients, reads/s | 205,000; 213,000; 236,000 | **179,000**; 219,000; **216,000** |
| T10, one client, reads/s | 54,000; 65,000; 69,000 | 54,000; **59,000**; **65,000** |
| T8, the bulk writer, MiB/s | 723; 694; 770 | 828; 895; 903 |
| T8, 4 KiB p99, ms | 0.35; 0.37; 0.33 | **0.37**; 0.33; 0.33 |

So T6 and T7 gained about 30% and are still missed, and the gain in reads was not confirmed.

One client wrote less in two runs, and the cause is unknown. It did not recur on 14 cores: seven alternating runs gave
35,000 to 60,000 writes/s before (median 47,000) and 42,000 to 61,000 after (53,000). I suspected 5306518, since the I/O
thread now encrypts bytes that are in the caller's cache. Alone, that takes 1.6 µs from some virtual CPUs and 2.9 from
others; copying first takes 2.0 and 2.7, and prefetching 1.7 and 3.1. That is too little to explain it. But it shows two
classes of CPU pairs, probably the host's L3 domains, which the guest cannot see. They may be why one build read 143,000
blocks/s from one client and, seconds later, 72,000.

### What remains

At 18e1fd6, with four shards a server on all 32 cores, beside a compiler: 86,300, 95,700, 102,600 and 88,700 writes/s,
and 283,000 to 331,000 reads/s. Minutes earlier, a build from before this round had 84,600, 94,800 and 67,100 writes/s,
and 239,000 to 273,000 reads/s. The last run of each was profiled. The table is the new build's.

| Part | Share of the busy time | µs for each write |
| --- | --- | --- |
| tmpfs writes | 26% | 31 |
| `send`; `recv` | 20%; 9% | 24; 11 |
| Cleat's own code, with the clock | 24% | 29 |
| AES-GCM | 8% | 9 |
| CRC32C; `memmove`; allocator | 4%; 3%; 3% | 4; 4; 4 |
| Other kernel work | 2% | 2 |
| **Busy** | | **119** |
| Spinning | | 17 |

The busy time is no lower than the first round's 116 µs, which had two saturated shards a server. Twelve shards of
which only the slowest is saturated batch less, and share the memory system. In the same set-up, busy time relative to
AES-GCM fell from 15 to 18 before this round to 11 to 12.5.

The kernel and AES-GCM alone take 77 µs here. And since polling shards occupy their cores, T7 is 12 cores divided by
the rate, so 75 µs would take 160,000 writes/s.

The work is limited by memory. All shards did equal work, and spent equal time on CRC32C, which reads cached bytes. But
the saturated one took 2.7 times as long as the least busy one for the tmpfs copies, and 2.4 times for AES-GCM. Whether
its longer iterations or its position on the host cause that is unknown.

Reads are limited by each client's I/O thread, at about 12 µs a read: 46% `send` and `recv`, 30% Cleat's own code and
10% AES-GCM. The servers spun for 45% of the time in an earlier profile.

### Memory (T14)

The suite reads the resident size after its other loads, and a heap in huge pages is never returned. So the figure is
the peak of those loads, and the rise from 553 to 757 MiB is probably the price of having no page faults. One run each,
three servers of four shards:

| MiB, after | Default | mimalloc's own settings |
| --- | --- | --- |
| Creating 400 chunks | 96 | 40 |
| `t6` | 410 to 488 | 138 to 164 |
| Then 32 MiB writes and reads, and 14 s of idleness | 572 to 624 | 192 to 235 |

### Failures

| Idea | Result |
| --- | --- |
| ThinLTO | Cleat's own code took 2.85 times AES-GCM's time against 2.83, and the allocator 1% less. Writes/s: 79k, 79k, 100k, 91k against 86k, 96k, 103k, 89k. Linking `cleat` took 38 s |
| Receive 64 or 128 KiB from a connection in one iteration instead of 256, to stay in the L2 cache | `send` took 2.3 and 1.6 times as long, and the copies no less |
| Receive 512 KiB or 1 MiB | `send` fell by 25 and 34%, and the copies rose. The rates could not be told apart |
| Receive only 64 KiB from a client | 37k to 54k writes/s against 37k to 61k; lower in six pairs of seven |
| Prefetch a cold payload before its checksum; write it with non-temporal stores | Alone: 2.05 µs against 2.12; 0.82 against 0.78 |
| Map tmpfs files into memory | Alone, a 16 KiB write takes 1.3 to 1.6 µs against 4 to 6.5 for `pwrite`, so this is the largest item left. Not built: no real disk would gain, a truncated file would raise SIGBUS, and the log would count as resident |
| Log payloads without copying them into blocks | Not built: it would save about 4%, but the header in each block is what keeps recovery from taking a payload for a header |
