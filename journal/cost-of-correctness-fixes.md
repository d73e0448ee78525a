# What the fixes on the data path cost

The fixes for K3, K7, K17, K45, K46 and K52 add work to each write: sector checksums in the log, a second hash of each block, and a check that a file still has its name.
They were timed together, alternately with `282ee11`, on an idle virtual machine with 32 cores and one disk. Each run used a new `cleat dev up` cluster with defaults, and one volume of 40 GiB:

```sh
cleat bench a --working-set 512MiB --workload database --rate 2000 --duration 10s
cleat bench a --working-set 512MiB --workload t6 --duration 5s
cleat bench a --working-set 512MiB --workload database --rate 500 --duration 5s   # A primary is killed after 2 s
```

| Measure | `282ee11` | `f46b292` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 514, 496, 502 | 532, 528, 565 |
| p99, ms | 2.0, 2.7, 1.9 | 2.2, 2.0, 2.7 |
| 16 KiB writes/s at depth 64 | 15,839, 14,597, 13,494 | 15,162, 13,646, 15,400 |
| Longest write stall after the kill, ms | 66, 63, 54 | 65, 58, 61 |

The median write takes about 30 µs, or 6%, longer. The other differences are within the spread of the runs. The disk limits this peak, so it says little about the cost in CPU time on faster disks.

## With the fixes for hangs

The same commands were run again after the changes to timeouts, windows, checkpoints and log admission. This machine's disk was noisier.

| Measure | `282ee11` | `3ac2731` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 651, 713, 502 | 778, 467, 598 |
| p99, ms | 3.1, 45.4, 1.9 | 206.6, 1.7, 2.4 |
| 16 KiB writes/s at depth 64 | 12,139, 11,662, 14,166 | 11,837, 14,135, 13,882 |
| Longest write stall after the kill, ms | 94, 106, 57 | 119, 80, 81 |

The ranges overlap, so these runs resolve no cost. Each commit had one run with a long stall, which was not traced.

## With disk I/O on worker threads

The fix for [K28](bugs/k28-loop-blocks-in-journal.md) sends every disk operation to an io_uring worker.

| Measure | `282ee11` | `7f6536e` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 553, 578, 610 | 967, 741, 647 |
| p99, ms | 1.8, 2.7, 2.6 | 4.0, 3.3, 2.4 |
| 16 KiB writes/s at depth 64 | 13,257, 13,272, 14,760 | 10,569, 13,859, 15,362 |
| Longest write stall after the kill, ms | 78, 62, 63 | 92, 82, 57 |
| CPU time of all three commands, s | 187, 188, 185 | 204, 203, 202 |

The median write takes about 160 µs, or 28%, longer, and the CPU time is 9% higher. The other ranges overlap. In the first run of `7f6536e`, the virtual CPUs waited 10 s for the host.

## The witness, the strict mount and the divided store

Three alternating runs on a separate 32-core virtual machine, with default settings. The first load is `cleat bench v --workload database --rate 6000
--duration 15s` on one 200 GiB volume, on the reference profile. The second is `bench/database_load.py --storages cleat --databases postgresql
--postgresql-scale 4 --duration-s 4`, on the disk.

| Measure | `c0b4e74` | `ea7e3af` |
| --- | --- | --- |
| Commit p50, ms | 0.71, 0.55, 0.55 | 1.11, 0.61, 0.57 |
| Commit p99, ms | 36, 12, 15 | 58, 20, 47 |
| pgbench on a mount, transactions/s | 2,082, 2,380, 2,193 | 766, 2,145, 2,106 |
| Single inserts on a mount, transactions/s | 11,673, 14,091, 11,632 | 5,750, 9,209, 13,424 |
| Time that the virtual CPUs waited for the host, s | 20, 9, 1 | 81, 12, 2 |

The later commit had the higher p99 and the lower pgbench rate in every pair, but it also waited longer for the host in each. A regression is neither shown nor
excluded. The first load was a poor choice: it puts 3,000 commits/s on one commit log, and its p99 is far above that of the mix on 20 volumes in both versions.

## The fixes since 0.3.0

The first two commands above ran alternately with `c03c3123`, three times each, on an idle virtual machine with 32 AMD EPYC cores, with the cluster on tmpfs. No read was wrong, and no request failed.

| Measure | `c03c3123` | `1000b39a` |
| --- | --- | --- |
| Commits in the mix: p50, µs | 141, 109, 115 | 117, 116, 119 |
| p99, µs | 705, 438, 473 | 481, 451, 489 |
| Reads in the mix: p50, µs | 95, 80, 83 | 81, 78, 85 |
| 16 KiB writes/s at depth 64 | 50,858, 51,967, 53,331 | 53,557, 54,539, 49,021 |

The differences are within the spread of the runs. This covers the block path only: [K725](bugs/k725-stale-attributes-after-pause.md) has the cost to a mount.

## With the repeated writes, the detection of packet loss and the scrub's origins

`bench/time_breakdown.py --chunkservers 3 --volumes 20 --working-set-mib 1024 --rates 6000 24000` ran alternately with both commits, three times each, on the same kind of machine. Latencies are in ms.

| Measure | `c03c3123` | `0cd3dc55` |
| --- | --- | --- |
| 6,000 writes/s: commit p50 | 0.338, 0.305, 0.303 | 0.299, 0.326, 0.303 |
| Commit p99 | 0.86, 0.78, 0.74 | 0.73, 0.92, 0.76 |
| 24,000 writes/s: commit p50 | 0.426, 0.408, 0.414 | 0.438, 0.481, 0.393 |
| Commit p99 | 1.32, 1.21, 1.23 | 1.38, 1.77, 1.14 |
| Page p99 | 72, 54, 42 | 109, 119, 46 |
| Read p99 | 22, 27, 2.2 | 57, 66, 5.8 |
| Server cores | 14.6, 14.6, 14.6 | 14.8, 14.8, 14.8 |
| Time that the virtual CPUs waited for the host, s | 4.2, 0.8, 1.1 | 2.5, 16, 0.4 |

At 6,000 writes/s no cost is resolved. At 24,000 the servers use 1% more CPU, and the tails of pages and reads were longer in every pair, although the ranges overlap. A cost there is likely, and is not traced.

## With the forks and the reserves of the log

The first two commands of this page ran alternately with both commits, four times each, on the same kind of machine, with the cluster on tmpfs. No read was wrong, and no request failed.

| Measure | `c03c3123` | `3b349357` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 129, 140, 129, 124 | 142, 128, 124, 127 |
| p99, µs | 414, 479, 420, 401 | 481, 395, 389, 381 |
| Reads in the mix: p50, µs | 82, 92, 81, 81 | 95, 80, 82, 83 |
| 16 KiB writes/s at depth 64 | 51,331, 51,310, 53,353, 49,646 | 51,735, 52,061, 54,660, 55,396 |

No cost is resolved. The runs at 24,000 writes/s were not repeated, and this covers neither a mount nor the file daemon.

## Release 0.4.0

The first two commands of this page, and two `dd` commands on a mount, ran alternately with both commits, three times each, on the same kind of machine, with the cluster on tmpfs. No read was wrong, and no request failed.

| Measure | `c03c3123` | `a5d4592b` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 124, 137, 157 | 136, 130, 127 |
| p99, µs | 377, 569, 510 | 444, 408, 416 |
| 16 KiB writes/s at depth 64 | 47,521, 50,801, 44,455 | 46,234, 55,993, 52,875 |
| Mount: 512 MiB with `bs=1M conv=fsync`, MB/s | 287, 781, 748 | 621, 762, 781 |
| Mount: 5,000 appends with `bs=8k oflag=dsync`, MB/s | 30.4, 27.1, 33.1 | 28.0, 31.9, 28.8 |

No cost is resolved. The file daemon, and the runs at 24,000 writes/s, were not measured.

An earlier set of four runs each was disturbed by the host. Its p50 was 126, 154, 246 and 125 µs for `c03c3123`, whose virtual CPUs waited 5, 4, 57 and 20 s.
For `a5d4592b` it was 6,062, 4,522, 330 and 130 µs, with waits of 143, 91, 26 and 0 s. In the table's runs, no wait exceeded 0.3 s.

The same commands ran again after the fixes of K1124, K1292 and K1306, without a volume limit. No read was wrong, and no request failed. In the first pair, the virtual CPUs waited 4 to 6 s for the host.

| Measure | `c03c3123` | `879419fd` |
| --- | --- | --- |
| Small writes in the mix: p50, µs | 188, 167, 141 | 179, 159, 137 |
| p99, µs | 631, 524, 465 | 545, 498, 432 |
| 16 KiB writes/s at depth 64 | 38,179, 44,936, 48,946 | 42,128, 51,135, 46,114 |
| Mount: 512 MiB with `bs=1M conv=fsync`, GB/s | 1.9, 2.2, 2.0 | 2.3, 1.7, 2.1 |
| Mount: 5,000 appends with `bs=8k oflag=dsync`, MB/s | 29.2, 34.4, 35.0 | 31.9, 35.1, 34.2 |

No cost is resolved. A sync costs nothing on tmpfs, so this does not measure the additional one of K1124. The mount wrote zeros here.
