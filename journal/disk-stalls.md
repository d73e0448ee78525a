# The slow runs on a disk are the device's

**The mix at 2,000 writes/s did not regress between 11f975da and 3d2d2050.** Both builds are slow exactly when the virtual disk stops completing requests, and so is a bare writer beside them.
`bench/compare.py` now runs such a writer beside every run on a disk.

## Problem

The commit p99 was 1.9 ms at 11f975da and 8.1 ms at 3d2d2050, in separate series of three runs. The suspects were the commit that moves log encoding off an overloaded shard, and a kernel
worker that waits for a spinning thread's tick of 4 ms. Both guesses were wrong.

## Method

One cluster of 7d598ace, which precedes that commit and the snapshots, and two of 3377a1e7 ran in turn, for 5 s each, on an idle VM with 32 AMD EPYC vCPUs and Linux 6.18. Beside each run:

- A process made about 100 durable writes of 4 KiB a second.
- `perf record -e block:block_rq_issue,block:block_rq_complete` traced the device. A *gap* is over 1.5 ms with a request in the device and no completion.
- `/proc/*/task/*/schedstat` gave the waits for a CPU.

## Results

Each cell has the commit p99, the bare writer's p99, and the sum of the gaps in 4.7 s, all in ms. The runs went from left to right, and none is omitted.

| 3377a1e7 | 7d598ace | 3377a1e7, second cluster |
| --- | --- | --- |
| 151, 43, 1,209 | 223, 65, 2,696 | 2.15, 1.6, 31 |
| 1.51, 1.4, 7 | 1.57, 1.8, 16 | 21.6, 15, 1,123 |
| 54, 22, 510 | 1.86, 1.9, 7 | 1.67, 1.7, 2 |
| 3.41, 4.2, 36 | 289, 46, 1,596 | 1.99, 1.8, 18 |
| 18.6, 9.5, 413 | 2.10, 2.4, 13 | 32.6, 18, 886 |
| 19.9, 9.9, 469 | 1.71, 1.8, 6 | 2.10, 1.5, 11 |
| 102, 29, 1,824 | 68.2, 19, 676 | 2.07, 1.6, 13 |
| 32.0, 12, 630 | 4.01, 2.3, 90 | 12.1, 7.4, 899 |
| 5.34, 3.9, 90 | 12.2, 5.5, 195 | 1.66, 1.6, 5 |

- With under 35 ms of gaps, 3377a1e7 has a p99 of 1.51 to 2.15 ms in seven runs, and 7d598ace 1.57 to 2.10 in four. That is about the p99 of the bare writer's single write.
- With over 150 ms of gaps, both have 12 ms or more. The device's own p99 for a read then rises from about 0.4 ms to between 2 and 16.
- The bare writer is a closed loop, so it shows a stall as one sample, and the open loop's backlog as none.
- Kernel workers waited for a CPU for 2.1 to 4.6 s in each run, in total. That does not separate the slow runs from the others.

The gaps come in periods, at first about 40 s apart. The host may be writing back its cache of this load's data; that cannot be seen from inside. A run of 30 s usually contains such a period,
so its p99 on this disk measures the host more than the build.
