# How disk I/O is submitted

## Problem

io_uring hands any operation that might block to an io-wq worker thread. That costs a wake-up, which
is expensive on the development VM (see `event-loop-waiting.md`), and a commit waits for it.

Figures are from `cleat-floor --filter durable_write` (16 KiB durable overwrite), medians of three
1 s runs, on a shared VM with a load average of about 11. p50 / p99 in us.

## tmpfs

| | Depth 1 | Poisson 2,000/s |
| --- | --- | --- |
| Through the ring | 32 / 81 | 60 / 186 |
| `pwritev` on the loop | 4.8 / 10.5 | 8.5 / 71 |

On tmpfs a write is a memory copy, so the loop does reads and durable writes itself, after it has
sent the iteration's messages. Three limits keep that from blocking it:

- A transfer of more than 192 KiB runs in 128 KiB slices between other work.
- Unsynced writes to holes, `fallocate` and hole punching, which allocate or free pages, go to the
  ring. Unsynced overwrites run as bulk slices (see the end).
- While one of those is in progress on a file, its durable writes go to the ring too: a worker
  thread holds the inode lock.

## ext4 on a virtio disk, `O_DIRECT` and `RWF_DSYNC`

| | Depth 1 | Depth 16 | CPU for each write at depth 16 |
| --- | --- | --- | --- |
| Blocking `pwrite` (the floor) | 142 / 290 | | |
| Ring, first attempt on the loop | 166 / 305 | 491 / 1,078 | 33 us |
| Ring, `IOSQE_ASYNC` | 187 / 353 | 465 / 1,090 | 46 us |

The default submission is within 25 us of the floor, and forcing a worker thread gains nothing. The
first attempt is non-blocking, and the kernel moves it to a worker if it would block. A sleeping loop
adds a wake-up to each write: 223 us against 145 us polling, in one run.

A real disk always uses the ring. So does every `close`, because the last close of a removed file
frees its blocks.

## Why a commit on this disk took three times its floor

The figures from here on come from 14 reserved cores of a machine that was otherwise busy.

The suspects were unwritten extents, io-wq hand-offs, a batching delay and the checkpoint. The log is
prewritten, a batch is submitted in the iteration that receives its record, and removing the checkpoint's
writes altogether gained 6% (`store-design.md`). At depth 1, one replica's 16 KiB write is 20 KiB of log
and a flush, and later about 19 KiB of image. What remained:

1. **The floor was understated.** The disk has a volatile cache and no FUA, so `RWF_DSYNC` is a write and
   then a flush, and the block layer runs one flush at a time. Three replicas share it. Their median
   durable write takes 240 us, not the 140 of one writer, so the floor of a commit is 0.30 ms, not 0.22.
2. **A kernel worker issues the flush**, and it is bound to one CPU. Behind a thread that spins there
   without yielding it waits for the next tick: the first version of the test below had a p50 of 3.9 ms.
3. **Loops slept between writes.** See `event-loop-waiting.md`.
4. This ext4 has no journal, so `fdatasync` also writes the inode when its modification time has changed,
   which happens once a tick (4 ms). With 2 ms between writes the test made 0.7 extra writes for each,
   against 0.1 at 0.1 ms. This is inferred from the counts. No open flag turns the update off.

With two shards a server, Cleat's p50 at depth 1 was 0.37 ms in one run: 1.2 times the corrected floor.

A test without Cleat's code: three threads write 20 KiB to their own prewritten files at the same instant,
and the second completion counts. The methods alternate every 50 writes. p50 / p99 in us:

| | One writer | Three, first run | Three, second run |
| --- | --- | --- | --- |
| **Ring, `RWF_DSYNC`** | 137 / 340 | 246 / 550 | 233 / 413 |
| Ring write, then `IOCB_CMD_FDSYNC` | 142 / 328 | 259 / 537 | 245 / 459 |
| Ring write, then a blocking `fdatasync` | 157 / 373 | 284 / 613 | 273 / 516 |
| Ring, `RWF_DSYNC`, `IOSQE_ASYNC` | 187 / 421 | 300 / 569 | 297 / 517 |
| Blocking `pwritev2`, `RWF_DSYNC` | 194 / 432 | 323 / 605 | 309 / 570 |
| Ring write with a linked fsync | 219 / 552 | 341 / 659 | 334 / 607 |
| Not durable: the write alone | 75 / 163 | 109 / 228 | 104 / 185 |

The present method is the fastest, so nothing changed. An earlier run, which did not interleave the
methods, had shown the blocking write 100 us ahead.

## Checkpoint overwrites on tmpfs, measured again

`data-path-profile.md` left this open. Commit b4f14ba copies them on the loop again, and answers a sync on
tmpfs without a worker. Three shards a server, alternating runs of 1.5 s:

| | Workers | On the loop |
| --- | --- | --- |
| t6, server CPU for each write, us; two series | 165, 224, 219; 138, 148, 150 | 184, 154, 175; 127, 112, 128 |
| t6, thousands of writes/s | 55, 40, 41; 69, 63, 63 | 48, 58, 51; 71, 80, 71 |
| t1, p99, ms | 1.5, 1.5, 5.4 | 0.53, 0.52, 2.5 |
| t8, small-write p99, ms | 0.41, 0.66, 0.60 | 0.27, 0.32, 0.39 |
| t8, both streams, MiB/s | 1,105, 1,030, 1,092 | 1,075, 950, 875 |

It saves about 16% of the CPU, and this time the p99 is better in every pair. It costs a bulk writer about
10% of its bandwidth, because the second copy no longer runs on another core. Real disks are not affected.

## One path on every file system

The inline copy above was selected by detecting tmpfs. So most published figures, the integration tests and the outside
check ran code that no real disk runs, and skipped every `Sync`. `UringFile` now has only the ring.

| Option for tmpfs | Result |
| --- | --- |
| The ring in every profile | The reference profile would add a worker thread's wake-up to its 50 µs, which NVMe does not have: a p50 of 0.34 to 0.40 ms instead of 0.28 to 0.31 |
| A new setting for the inline copy | Commit 9f2d265 rejects an unknown key, so the two builds would need different options |
| **An emulated disk that the injection settings select** | Default settings run one path everywhere, and the reference profile keeps its meaning |

The memory profile uses the ring, because peers run their production path there too. In one run of 1.5 s with one shard, 16 KiB
writes at 6,000/s had a p50 of 0.154 ms on 3.6 cores through the ring, and 0.079 ms on 3.0 cores on the emulated disk; 9f2d265
had 0.100 and 0.093. So the memory profile's figures are worse than that commit's, with no change for a real disk. The
emulated memory profile compares the two builds on the same path.

The floor beside the database mix first wrote each payload by itself. Three such logs at 6,000/s saturated a busy disk
(a p99 of 682 ms), which is no floor for a store with group commit. It now keeps one write in flight.

## Direct submission without a blocked loop

The fix of [K28](bugs/k28-loop-blocks-in-journal.md) sent every operation to a worker, which cost a commit about 160 µs. Commits 547d34e2 and 60e05841 take
that back where the first attempt does not wait for the device. [The rules](../src/io/README.md#disk-submission) are beside the code.

| Option | Verdict |
| --- | --- |
| Submit everything directly, and rely on the control thread | Not built. A heartbeat waits for the shard to apply an assignment, and a blocked primary can neither commit on its backups nor give up |
| On journaled ext4, submit directly only within the timestamp tick of a completed write | Not built. The tick can pass after the check, and at the fleet's rate one write in eight would still take the worker, so the p99 would not move |
| `IORING_SETUP_SQPOLL` | Not built. It costs one more spinning core for each disk |
| **Decide by the file system** | Built. ext4 with a journal and without `lazytime` gains nothing, so the manual now asks for that option or XFS |
| **On tmpfs, copy on the shard** | Built. This reverses "One path on every file system": tmpfs has no asynchronous path, so the ring only measured a worker's wake-ups. The disk tests cover both paths |

The database mix on 20 volumes and 400 chunks, on an otherwise idle VM of 32 cores (AMD), in alternating runs of 4 to 5 s with `bench/compare.py`. Its ext4 has no journal.
The new build also decrypts in place and has the shorter poll times. Commit p50 / p99 in ms, then the servers' context switches for each write:

| | 70e4a326 | Direct |
| --- | --- | --- |
| Disk, 2,000/s | 2.75 / 69, 6.3; 0.61 / 2.04, 6.9 | 0.57 / 1.90, 3.9; 0.50 / 1.38, 3.8 |
| Memory, 6,000/s, one run | 0.27 / 1.83, 5.5 | 0.18 / 0.71, 1.7 |
| Reference, 6,000/s | 0.42 / 1.69; 0.51 / 2.21; 0.47 / 2.82 | 0.33 / 1.11; 0.40 / 1.82; 0.35 / 0.94 |

The first run on the disk followed the prefill by 10 s, and probably met its write-back. XFS and `lazytime` were not timed.

### What the injection added

The reference row is mostly a better emulation, and no gain of the product:

- A commit of over 8 KiB went to a sleeping copy thread whenever background work was queued. It was posted after its delay, and waited there behind whole bulk copies.
  Now the shard copies, in parts of 40 KiB, unless it is saturated. A hand-off overlaps the delay, and small copies pass large ones.
- A timer that became due while the loop handled sockets waited for the next iteration.
- Each frame had its own due time, so frames of one iteration left in separate packets. Those within 8 µs now wait for the last.

The copy still follows the delay, so the 0.5 µs for each KiB and the real copy add up, where a device would only take the first. Overlapping them would inject less than documented.
