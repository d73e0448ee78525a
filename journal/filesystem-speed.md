# The speed of the mount

## Problem

The targets are twice Ceph RBD's transactions/s and 70% of the local disk's. Nothing had been measured.
Unless marked idle, figures come from 14 reserved cores of a 32-core machine that was otherwise busy, with
the variants alternating. Each list holds every run.

## Where the time goes

Requests for one transaction of one client, counted with `strace` on the mount:

| Database | FUSE requests | Volume round trips |
| --- | --- | --- |
| PostgreSQL | A write of 8 or 16 KiB, and an `fsync` | 1 |
| MariaDB | A write of 0.5 to 7 KiB, and an `fsync` | 1 |

So the commit path had no waste to remove. `bench/filesystem_load.py` showed the gaps elsewhere. One run on
tmpfs before any change, in us:

| Operation | Mount | C API |
| --- | --- | --- |
| Read, 8 KiB, sequential or random | 117 | 53 |
| Overwrite and sync, 8 KiB | 101 | 74 |
| Append and sync, 8 KiB | 168 | 72 |
| Create and sync, 4 KiB | 341 | |
| `stat`, which is one FUSE request and no I/O | 44 | |

## Changes

Each row compares a commit with the one before. Times are in us.

| Change | Commit | Measure | Before | After |
| --- | --- | --- | --- | --- |
| The writer epoch in read responses | 065d980 | Random read, 8 KiB, tmpfs | 222, 252, 285 | 128, 134, 127 |
| Read-ahead | fa77dd9 | Sequential read, 8 KiB, tmpfs | 117, 127, 142 | 59, 49, 60 |
| | | Sequential read, 1 MiB | 3,172, 3,957, 3,421 | 1,919, 2,531, 2,237 |
| | | Random read, 1 MiB (worse) | 2,870, 3,683, 3,480 | 5,922, 6,457, 5,043 |
| Zeros as a discard | 4ff5f3a | Append of 1 MiB of zeros, tmpfs | 3,534, 2,025, 3,702 | 500, 382, 511 |
| No discard before an append | 5ec21dd | Create and sync, disk, p50 | 1,341, 1,339, 1,373, 1,497 | 1,127, 989, 1,125, 1,136 |
| `st_blksize` of 64 KiB | 0ac64c6 | `write` calls of `seq -f %g 1000000` | 1,682 | 841 |
| Only changed sectors | 053a22c | Commit of 1 KiB in an 8 KiB page, disk, p50 | 415, 403, 364, 418 | 343, 356, 380, 368 |

- **Read-ahead** slowed random 1 MiB reads. I blamed chance matches among the 64 sequences that it kept for
  a file, and kept one for each open file instead (b181681). That gave only 3,519, 5,802 and 5,048. The main
  cause was that the kernel splits such a read in two, and the second part is sequential. A read that is
  shorter than the one before no longer starts read-ahead (62f0f5f): from 4,041, 6,562 and 7,232 to
  2,799, 3,155 and 3,438. It was later removed (below).
- **Only changed sectors** came from a measurement: a volume write on the disk took 436, 489 and 555 us for 1,
  8 and 16 KiB. It applies only if no overlapping write is incomplete, or a crash could keep the second of two
  shortened writes alone. The gain did not show in pgbench, whose runs vary by more: 5,371, 9,636, 10,037, 9,392
  and 11,687 commits/s before, and 7,705, 9,015, 9,249, 10,037 and 9,975 after. It stays for the latency
  above, and because it sends 2 KiB instead of 8 on average in that test.
- **`st_blksize`** gained less than expected, because glibc's buffer stops at 8 KiB.

## Read-ahead removed

A fenced writer returned prefetched bytes for up to 1 s, after its successor had overwritten them. Confirming
with a one-byte read before each reply (7dbd0de) is correct, but costs the round trip that read-ahead saved. So
it was removed (559f7f2), and small sequential reads are now two to four times slower. On tmpfs, in us:

| Read | Unconfirmed | Confirmed | None (chosen) |
| --- | --- | --- | --- |
| Sequential, 8 KiB | 28, 52, 48 | 121, 92, 137 | 118, 115, 137 |
| Sequential, 1 MiB | 2,742, 2,835, 2,320 | 3,363, 3,222, 3,159 | 2,741, 3,473, 3,004 |
| Random, 1 MiB | 2,927, 4,345, 3,446 | 4,111, 4,148, 3,618 | 2,720, 3,233, 2,828 |

A lease would keep the gain: every new writer would wait out the old one's right to answer from memory. That
makes reads depend on clocks, which they do nowhere else, and binds NBD and library writers too.

## Commits beside other writes

One process commits 2 KiB at a time, while another overwrites four other files as fast as it can. On the
disk; p50 / p99 of a commit in ms, then the other writer's MiB/s:

| Queue | Beside 8 KiB writes | Beside 1 MiB writes |
| --- | --- | --- |
| 128 writes or 16 MiB | 1.5/13, 1.3/9, 0.8/5; 112, 118, 110 | 24/46, 16/65, 19/107; 198, 232, 237 |
| With a reserve for files with no write in flight (e211f79, chosen) | 1.3/10, 1.2/5, 0.9/5; 121, 97, 113 | 0.8/25, 1.1/33, 14/49; 201, 245, 264 |
| The same, with 32 writes or 4 MiB | 1.0/6, 1.1/4, 0.9/4; 90, 99, 109 | 1.4/19, 1.4/22, 4.1/29; 172, 253, 255 |

The smaller queue has the better tail here. It was not chosen, because where a write takes 8 ms it would
limit a checkpoint to 4,000 pages a second. The remaining tail is the shared disk, saturated.

## What failed

- **Sending before replying.** The reply to a write wakes the caller, which I expected to delay the send by
  10 to 20 us. Replying one loop iteration later gave a p50 of 345, 351, 331 and 367 us, against 317, 330, 333
  and 398. Not committed then; a finer method later showed the gain (below).
- **`O_DSYNC`** saves one FUSE request, but that request overlaps the volume write: 333, 361, 344 and 369 us,
  against 345, 351, 331 and 367 with `fdatasync`. So the manual does not recommend `open_datasync`.

## Result

On the idle machine, the changes in the first table, without the last, did not move the database figures.
PostgreSQL's OLTP went from 6,098, 6,214 and 5,739 to 5,862, 6,603 and 6,530 transactions/s, and its commit
workload from 13,442, 13,836 and 13,944 to 12,632, 12,871 and 14,623. Those tables fit in the cache.

A commit's p50 at depth 1 is about 160 us on the local disk, 265 through the C API and 340 through the mount.
Most of the mount's share is the cost of one FUSE request, in which the caller sleeps; the C API's caller
polls. With 16 clients a group commit takes about 330 us locally and 600 on the mount, estimated from the
rates at eight commits a group. A mount that cost nothing would thus reach about 0.63 of the local rate. The
rest is three replicas flushing one disk in turn.

## One group commit, by the microsecond

The commit workloads stayed at 0.53 and 0.56 of the local disk. A temporary build recorded a timestamp at each step in
the mount, under 16 clients on the disk. Medians for the log file, in us, from the middle run of three for each database:

| Step | PostgreSQL | MariaDB |
| --- | --- | --- |
| Handle the write: copy, extents, changed sectors, checksum, queue | 11 | 7 |
| Reply to it, which wakes the caller's CPU | 18 | 17 |
| Encrypt and send; the caller's `fdatasync` arrives | 42 | 40 |
| Wait for the replicas | 333 | 314 |
| Reply to `fdatasync` | 20 | 20 |
| The caller wakes, the next group forms, and its write arrives | 110 | 102 |
| From one write to the next | 573 | 535 |

The file system's own logic is 2% of the cycle. The only avoidable wait was the first reply, ahead of the send. Now a
write to the file that was last synced is sent first (895838b). Other writes still get their reply first, so that a
stream of them overlaps with the sends. Runs differ by 20%, which had hidden this gain, so the traced build chose the
order at random for each commit:

| Median cycle, us | Reply first | Send first |
| --- | --- | --- |
| PostgreSQL | 557, 573, 676 | 548, 552, 650 |
| MariaDB | 717, 508, 535 | 691, 495, 514 |

That is 2 to 4%. On tmpfs, where the caller's second request is not hidden by the write, one commit took 96, 122 and
160 us before and 110, 103 and 120 after.

The target of 0.70 needs a cycle of about 470 us, against 330 on the local disk, and the volume write alone takes about
370. The rest is the database's own turn and two wake-ups. The kernel also holds the inode lock during a FUSE `fsync`,
so a database cannot write its next group meanwhile. So any further gain has to come from the volume write.

## What the correctness fixes cost

Before and after the changes up to a419e51 (no read-ahead, the page cache's gate, `syncfs`), in transactions/s, 2 s
a run on one cluster. The difference is within the noise. The tables fit in the cache, so no scan is measured.

| Workload | Before | After |
| --- | --- | --- |
| PostgreSQL, OLTP | 4,305, 5,299, 5,391 | 5,003, 4,969, 5,707 |
| PostgreSQL, commit | 11,087, 8,986, 12,327 | 10,705, 12,210, 12,634 |
| MariaDB, OLTP | 7,001, 9,246, 9,785 | 7,904, 8,652, 10,287 |
| MariaDB, commit | 10,388, 15,542, 13,425 | 12,500, 10,318, 15,318 |

## A fair comparison

The first version of `bench/database_load.py` turned page protection off only on Cleat. A run of seconds just
after a checkpoint then writes a full page for nearly every transaction on the others, far more than in
steady state. Now all three have the same settings. It also loaded each database on each storage, which left
different amounts of preallocated log. Now one copy is made, and written in full.

Copying 500 MB through `rbd-fuse` took 25 s, so the ext4 image is filled locally and imported. The kernel has
neither RBD nor NBD. Ceph's commit rate on the idle machine, about 2,600/s, is a log write every 3 ms, so the
adapter does not seem to be its limit: fio measured 4.2 ms for a 16 KiB write directly through librbd.
