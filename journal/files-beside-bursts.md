# Commits and scans through files

## Problem

With `--workload t16` on the reference profile, the commit p99 was 0.76 ms through NBD, but 1.0 to 1.4 ms through the file library and a mount. The target (T16) is 0.8 ms.
An 8 KiB scan had at most 68% of the rate of a 1 MiB scan, instead of 80%.

## The slowest commits

The commit "Add switches and a trace for experiments on commits and scans through files" has every variant, the trace and the script. The next one removes them.
The trace records each commit's volume write inside the gateway, and what else was in progress at its start. Three runs of 4,000 commits each, on an idle machine:

| Unchanged code | p99 inside the gateway, ms | Of the slowest 41: beside pages | Beside a bulk write | Share of all commits beside pages |
| --- | --- | --- | --- | --- |
| Library | 1.65, 1.04, 0.74 | 15, 35, 36 | 7, 3, 4 | 8% |
| Mount | 1.45, 0.78, 0.63 | 19, 25, 21 | 6, 5, 12 | 16% |

The first guess was the bulk writes, whose copy and checksum of 1 MiB were not sliced. They have only about their share of the slow commits. The pages are the cause:

- The daemon copied, checked and encrypted all 64 pages of a ring in one step, where NBD takes 66 KiB at a time.
- A write was [serial](front-ends.md#which-writes-are-commits) if its file had no other in progress. So the first page of each of 12 files passed as a commit.

## Options

Commit p99 in ms, from three alternating runs of 9 s. The library's and the mount's loads ran at the same time. The unchanged code always ran first, straight after the prefill, which overstates its tail:
alone, it had 1.01 to 1.36 through the library and 1.05 to 1.19 through a mount.

| Variant | Library | Mount |
| --- | --- | --- |
| Unchanged | 2.44, 1.45, 1.00 | 3.01, 1.97, 1.11 |
| A write is serial only if its channel has no other; on a mount, only after a sync | 1.29, 1.15, 1.11 | 1.29, 0.99, 1.19 |
| Each page of a burst is a backlog slice; a mount takes one page in each iteration | 1.04, 1.12, 0.96 | 1.08, 1.11, 1.11 |
| The checksum of a bulk write is sliced | 2.62, 1.15, 1.49 | 1.11, 1.04, 1.03 |
| A bulk write keeps libfuse's buffer, without a copy | | 1.12, 0.96, 1.06 |
| **The first two**, kept for the library | 1.04, 0.95, 0.89 | |
| All | 1.06, 0.96, 0.83 | 1.07, 0.97, 1.05 |

Alone on the machine, the result had 0.81, 0.78 and 0.80 ms through the library, with a p50 of 0.30 to 0.33. Page p99 was 5.1 to 6.4 ms, against 5.5 before.
At depth 64 on a busy machine, it wrote 8,673 and 8,419 pages/s, against 8,102 and 8,845.

**The mount misses T16,** with 1.10, 1.02 and 1.00 ms. No variant gains more than the noise, so none is kept. With all of them its p99 inside the gateway is 0.59 to 0.64 ms, like the library's 0.54 to 0.77.
The rest lies outside: the p50 there is 0.12 ms against the library's 0.06, for two FUSE requests and the wake-up of their caller. A log with one write in progress is busy for a fifth of the time,
so a slow commit pays that for its predecessor too. The library's caller polls instead, which a thread in a FUSE request cannot do.

## Scans

`bench/file_scans.py`, the writer's cold scan in 8 KiB, in MiB/s, from three alternating runs:

| Variant | Without | With | 1 MiB, with |
| --- | --- | --- | --- |
| **The daemon polls a ring for 50 µs after a reply from its cache** | 363, 395, 365 | 607, 509, 613 | 741, 818, 762 |
| A mount omits its [check for a split page](filesystem-strict-mount.md#split-pages-k15) | 133, 130, 136 | 187, 185, 191 | 532, 482, 601 |

Polling saves the caller's `send` and the daemon's poll request. [It was rejected at first](file-library.md#options), because it could start a dead process's request. So the daemon still reads the socket before each start.
It polls only for a process whose last request came within 100 µs, so that isolated reads cost nothing.

The mount's variant can tear a page, and only shows what the check costs. Even without it the scan has a third of the 1 MiB rate: the rest is the FUSE request.
Keeping `/proc/PID/syscall` open would save 3 of the check's 36 µs; most of the rest is presumably the wait until the caller sleeps. Readers [still cannot read ahead](filesystem-cache.md#not-built).

## Figures of release 0.3.0

At `f416d67c`, on an idle machine. Later commits of the release add clones, and let network threads send urgent frames first. They change no file of the file system, the daemon or the adapter.
Transactions/s as median and range, and the median p99 in ms. Ceph was not run again: at `85e2e4a` it had 1,210, 2,127, 1,834 and 2,658 in the first four rows.

```sh
load="bench/database_load.py --storages cleat local --repeats 3 --duration-s 4"
$load
$load --databases postgresql --postgresql-scale 40 --cache-mib 32
bench/file_scans.py    # Three times
```

| Workload | Cleat | p99 | Local disk | p99 |
| --- | --- | --- | --- | --- |
| PostgreSQL, pgbench | 6,730 (6,656 to 6,960) | 6.62 | 9,050 (8,919 to 9,194) | 4.41 |
| PostgreSQL, inserts | 14,750 (14,287 to 15,039) | 1.75 | 24,620 (24,388 to 25,675) | 1.05 |
| MariaDB, sysbench | 8,472 (8,379 to 8,819) | 2.91 | 11,900 (11,636 to 12,688) | 2.03 |
| MariaDB, inserts | 12,283 (12,131 to 13,328) | 2.00 | 23,935 (23,028 to 25,465) | 1.16 |
| Scale 40, pgbench | 3,871 (3,439 to 3,997) | 8.16 | 11,066 (9,361 to 11,366) | 3.50 |
| Scale 40, inserts | 15,075 (14,867 to 15,677) | 1.79 | 26,146 (24,352 to 26,395) | 0.99 |

MariaDB is 5 to 8% below its figures of `85e2e4a`, which were taken on another day and not alternately. PostgreSQL is 5% above.

| Scan, MiB/s | 8 KiB | 1 MiB |
| --- | --- | --- |
| Library, writer | 505, 485, 471 | 762, 786, 816 |
| Mount, writer | 135, 138, 135 | 514, 563, 425 |
| Library, reader | 74, 76, 80 | 561, 483, 491 |
| Mount, reader | 44, 43, 42 | 463, 417, 478 |

The library's 58 to 66% is below the experiment's 62 to 82%, whose daemon polled after every such reply. The two were not run alternately.

The remaining runs had the same file code, on a base some commits earlier. `cleat-file-commit` on the reference profile gave these differences of the p50, the file's less the volume's, in µs:

| Load | First cluster | Second | Third |
| --- | --- | --- | --- |
| No pause | 22, 26 | 192, 165 | -7, 16 |
| `--interval-us 1000` | -3 | 8 | 4 |

So the target of 20 µs held in five of nine runs. The second cluster's outliers were not traced. They have the size that [a caller without polling](file-library.md#the-cost-of-a-commit) had.

`bench/cold_reads.py mount` and `bench/cold_reads.py nbd` ran at the same time, beside `bench/file_scans.py`, which slows all three. Times in s:

| PostgreSQL | Mount | ext4 over NBD |
| --- | --- | --- |
| Scan | 1.68, 1.77, 1.63 | 1.80, 2.11, 2.26 |
| Crash recovery | 5.25, 4.35, 4.48 | 4.80, 5.27, 5.26 |
| VACUUM and checkpoint | 9.83, 11.54, 10.47 | 9.24, 9.66, 9.57 |

[The earlier comparison](filesystem-cache.md#result) had the opposite order for the scan and for VACUUM, so neither is shown to be as fast on the mount. Recovery was faster in five of the six pairs.
