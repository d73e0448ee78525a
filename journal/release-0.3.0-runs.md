# The runs of release 0.3.0

These are the runs behind [Performance](../docs/performance.md), of commit 3a1152c5. The mix and the loads on one volume ran on 89ee84c9 merged with 7d86d6a5,
which differs from it only in the controllers' handling of snapshots. Each command ran once, and no run is omitted. [Earlier builds](figures-of-0.3.0.md) ran beside 0.2.0.
The machines were otherwise idle VMs with 32 AMD EPYC vCPUs, and ext4 without a journal on one virtual disk.

## Missed targets

Latencies are medians of the runs, in ms. The links have the designs that were tried.

| Target | Result | Roofline | Cause |
| --- | --- | --- | --- |
| T2: 0.5 | 0.80 | 0.44 | [One commit in 100 has at least 114 KiB](large-commits.md) |
| T20: 1 | 1.26 | 0.46 | [The same, and the commits behind it](large-commits.md). Pages and reads queue on a nearly saturated shard |
| T3: 1; 1.5 | 4.2; 5,170 | The model's 0.57; 1.26, plus 0.16 to 0.3 for the network | [The device's stalls](disk-stalls.md). Between them, [flushes wait for each other](bulk-beside-commits.md). Also tried: [writing bulk data once](bulk-write-once.md), [a deferred third replica](deferred-third-replica.md) |
| T21: 1 | 1.78 | Not computed. The bare writer beside it had 1.33 | [Each part of a bulk record has a flush](bulk-beside-commits.md) |
| T16: 0.8 | 1.12 on a mount | The file library's 0.73 | [Two FUSE requests and the caller's wake-up](files-beside-bursts.md) |
| T7: 100; 180 µs | 277; 561 | 53 µs | [Wake-ups, TCP and a flat profile of Cleat's own code](shard-path.md). At the peak, [spinning and hand-offs](large-commits.md#the-missed-targets) |
| T4, T6, T10 | See below | See below | One shard for each disk: [four are faster at the peak](network-threads.md), and [slower in the mix](shard-path.md) |
| T8 | See below | | [Bulk work yields to commits](background-limit.md), and [one flush for a record](bulk-beside-commits.md) was not adopted |
| T17: 3 cores | 3.4 | | [Three spinning shards](polling-cores.md), plus kernel workers and network threads |

The p99.9 misses its targets too: 1.11 against 1 for T2, and 5.5 against 3 for T21. On the disk, T16 ran only through NBD.

## Format

`build` is that commit, and `first` is the first version, 341f002, which has no mount or file library. `commit` is the p50, p99, p99.9 and maximum in ms. `small` is the p99 of small writes, with the median p99 of
250 ms intervals in parentheses. `reads` and `late` are the p99 of reads and of the generator's lateness. The rate of writes follows, and the cores of servers + clients.
`bare` is the p99 and maximum of [a bare writer](disk-stalls.md) beside the run. The model is [three stores without Cleat or a network](bulk-beside-commits.md#the-long-stalls-also-occur-without-cleat),
with smaller commits and batches than the mix. It prints its p50/p99, and the median p99 of 0.5 s windows.

`$compare` is `bench/compare.py build first --repeats 5`, without the last two runs of `first`. A run has 30 s after a warm-up of 2 s, on a working set of 1 GiB.

## The mix

```text
$compare --rates 6000 24000
build: commit 0.332/1.25/3.1/11.7 small 1.24 (0.901) reads 1.27 late 0.0458 5997/s 96 MiB/s cores 9.50+11.9
first: commit 0.365/4/7.67/16.6 small 3.75 (1.54) reads 3.57 late 0.196 6000/s 97 MiB/s cores 11.18+9.9
build: commit 0.311/0.799/1.25/5.54 small 0.684 (0.639) reads 0.614 late 0.0364 6034/s 97 MiB/s cores 9.56+12.0
first: commit 0.311/0.889/1.45/2.87 small 0.774 (0.748) reads 0.565 late 0.0389 5977/s 98 MiB/s cores 12.13+12.0
build: commit 0.309/0.766/1.09/7.12 small 0.647 (0.631) reads 0.582 late 0.0348 6003/s 96 MiB/s cores 9.56+12.0
first: commit 0.301/0.856/1.4/3.59 small 0.741 (0.719) reads 0.537 late 0.0284 6001/s 97 MiB/s cores 12.13+12.0
build: commit 0.319/0.811/1.11/4.16 small 0.676 (0.664) reads 0.623 late 0.0358 6001/s 93 MiB/s cores 9.52+12.0
build: commit 0.301/0.741/1.06/4.01 small 0.618 (0.604) reads 0.59 late 0.034 5977/s 96 MiB/s cores 9.55+12.0

build: commit 0.412/1.26/2.41/8.14 small 50.1 (1.3) reads 16.3 late 0.0387 23877/s 384 MiB/s cores 14.95+12.0
first: commit 0.618/10.7/38.8/55.1 small 7.47 (4.51) reads 3.01 late 0.0366 24059/s 389 MiB/s cores 12.56+12.0
build: commit 0.432/1.41/2.87/7.58 small 56.1 (21.1) reads 32.1 late 0.0394 24085/s 387 MiB/s cores 14.79+12.0
first: commit 0.725/11.1/25.8/38.8 small 8.32 (4.96) reads 3.41 late 0.0438 24010/s 390 MiB/s cores 12.54+12.0
build: commit 0.424/1.29/2.34/10.6 small 27.4 (1.55) reads 3.33 late 0.0402 23920/s 387 MiB/s cores 15.09+12.0
first: commit 0.598/5.83/18.1/45.8 small 5.21 (3.87) reads 2.59 late 0.0353 24094/s 388 MiB/s cores 12.57+12.0
build: commit 0.375/1.03/1.65/11.2 small 7.7 (0.924) reads 0.877 late 0.0356 24089/s 390 MiB/s cores 14.86+12.0
build: commit 0.403/1.24/3.06/10.7 small 50.1 (3.58) reads 28.2 late 0.0376 23960/s 387 MiB/s cores 14.67+12.0

$compare --profile disk --settle-s 20 --rates 2000 6000
build: commit 0.51/1.59/17.6/59.7 small 1.52 (1.24) reads 1.12 late 0.0308 2007/s 33 MiB/s cores 3.58+11.8 bare 1.44/17.4
first: commit 0.614/12.4/20.8/29.3 small 12.6 (6.75) reads 5.24 late 0.0346 2001/s 33 MiB/s cores 11.70+9.9 bare 8.27/27.4
build: commit 0.508/53.7/211/259 small 50.6 (1.49) reads 8.52 late 0.0255 2009/s 32 MiB/s cores 3.29+11.9 bare 14.4/44.7
first: commit 0.532/7.31/29/41.5 small 7.86 (1.43) reads 3.51 late 0.0282 1991/s 31 MiB/s cores 11.68+9.9 bare 4.88/27.5
build: commit 0.487/4.23/11.1/19.1 small 4.13 (1.12) reads 2.64 late 0.0259 1969/s 32 MiB/s cores 3.42+11.9 bare 4.14/9.75
first: commit 0.537/7.7/21.4/37 small 8.45 (1.45) reads 3.16 late 0.0285 2010/s 32 MiB/s cores 11.68+9.9 bare 4.9/15.6
build: commit 0.442/4.36/13.6/32 small 4.33 (1.13) reads 2.98 late 0.022 1996/s 33 MiB/s cores 3.40+11.9 bare 3.74/16.7
build: commit 0.453/1.3/3.88/6.12 small 1.25 (0.979) reads 0.762 late 0.0223 1984/s 31 MiB/s cores 3.34+11.9 bare 1.56/5.26

build: commit 0.799/4.39/8.59/17.1 small 4.36 (2.68) reads 1.67 late 0.0296 6003/s 97 MiB/s cores 7.44+12.0 bare 3.47/17.6
first: commit 142/12,147/12,549/12,587 small 11,878 (3,028) reads 40.6 late 0.0348 6000/s 97 MiB/s cores 10.81+12.0 bare 79.2/96.1
build: commit 21/11,274/11,543/11,576 small 11,543 (6,858) reads 3,607 late 0.242 6017/s 99 MiB/s cores 7.59+11.7 bare 68.9/113
first: commit 35.1/8,657/8,846/8,846 small 8,355 (1,422) reads 32 late 0.0353 6040/s 97 MiB/s cores 11.15+12.0 bare 67.4/139
build: commit 65.5/11,811/12,146/12,146 small 11,744 (5,402) reads 2,852 late 0.0763 5986/s 96 MiB/s cores 7.65+11.8 bare 62.3/148
first: commit 49/9,597/9,835/9,835 small 9,462 (2,093) reads 29.8 late 0.0366 5989/s 96 MiB/s cores 11.64+12.0 bare 54.2/76.1
build: commit 6.88/5,167/5,268/5,307 small 4,698 (172) reads 167 late 0.0319 6030/s 95 MiB/s cores 7.41+12.0 bare 58.1/117
build: commit 0.885/4.62/8.52/19 small 4.39 (2.88) reads 1.58 late 0.0306 5996/s 94 MiB/s cores 7.52+12.0 bare 3.71/22.6

The model, just afterwards, for 30 s each
2000/s: 0.25/0.57 (0.54)
6000/s: 0.32/1.26 (1.05)
```

At 6,000 writes/s, the disk was slow in six consecutive runs of both builds: the bare writer's p99 was 54 to 79 ms, against 3.5 and 3.7 before and after. No block trace was taken, so the load's own queue may be part of that.
The model ran after that period, and shows only the floor without stalls. In those runs, reads waited for 0.17 to 3.6 s, against 30 to 41 ms in the first version. That was not traced.

## One volume

The first two commands ran at the same time, and so did the last two. Each needs about six of the 32 cores.

```text
$compare --profile disk --workload t21 --volumes 1 --chunks 1 --rates 0 --working-set-mib 512 --interface nbd --settle-s 5
build: commit 0.614/4.55/17/23.1 small 4.55 (1.54) late 0.274 438/s 42 MiB/s cores 2.51+3.0 bare 4.55/49.9
first: commit 0.75/2.52/5.96/7.72 small 2.52 (2.08) late 0.274 438/s 42 MiB/s cores 2.51+2.3 bare 1.42/5.61
build: commit 0.586/1.86/5.9/8.32 small 1.86 (1.44) late 0.268 444/s 42 MiB/s cores 2.56+3.0 bare 1.38/7.23
first: commit 0.741/3.06/7.83/12.6 small 3.06 (2.19) late 0.281 438/s 42 MiB/s cores 2.52+2.2 bare 1.57/4.45
build: commit 0.578/1.66/4.19/5.48 small 1.66 (1.37) late 0.279 444/s 42 MiB/s cores 2.55+3.0 bare 1.27/4.69
first: commit 0.766/2.77/5.67/11.2 small 2.77 (2.21) late 0.264 442/s 42 MiB/s cores 2.55+2.2 bare 1.43/5.55
build: commit 0.578/1.78/4.59/8.24 small 1.78 (1.56) late 0.264 440/s 42 MiB/s cores 2.56+3.0 bare 1.22/4.22
build: commit 0.582/1.59/5.47/8.27 small 1.59 (1.37) late 0.236 445/s 42 MiB/s cores 2.57+3.0 bare 1.33/4.5

t16="--workload t16 --volumes 1 --chunks 12 --rates 0"
$compare $t16 --interface nbd
build: commit 0.334/0.795/1.17/1.99 small 7.54 (5.11) late 0.395 2121/s 48 MiB/s cores 2.97+3.0
first: commit 0.342/1.35/2.03/2.8 small 4.88 (3.9) late 0.36 1917/s 44 MiB/s cores 3.69+2.9
build: commit 0.332/0.725/1.1/2.06 small 7.47 (4.89) late 0.36 1996/s 44 MiB/s cores 2.93+3.0
first: commit 0.326/1.11/1.65/2.21 small 4.52 (3.83) late 0.358 2007/s 43 MiB/s cores 3.53+2.9
build: commit 0.346/0.799/1.1/5.7 small 7.05 (4.84) late 0.358 2035/s 46 MiB/s cores 2.93+3.0
first: commit 0.346/1.34/1.87/2.78 small 5.54 (4) late 0.379 1974/s 44 MiB/s cores 3.64+2.9
build: commit 0.338/0.754/1.1/1.6 small 6.98 (4.88) late 0.379 1971/s 47 MiB/s cores 2.94+3.0
build: commit 0.34/0.758/1.04/1.38 small 6.72 (4.8) late 0.358 2021/s 46 MiB/s cores 2.94+3.0

bench/compare.py build --repeats 5 $t16 --interface mount
build: commit 0.414/1.09/1.6/3.32 small 12.6 (9.44) late 0.381 1967/s 47 MiB/s cores 3.00+2.9
build: commit 0.414/1.16/1.98/5.57 small 12.3 (9.24) late 0.348 2037/s 47 MiB/s cores 3.02+2.9
build: commit 0.389/0.967/1.34/1.53 small 12.4 (8.62) late 0.383 1989/s 43 MiB/s cores 2.99+2.9
build: commit 0.412/1.12/2.49/6.11 small 11.9 (9.27) late 0.375 2102/s 48 MiB/s cores 3.01+2.9
build: commit 0.41/1.13/1.86/5.06 small 14.7 (9.44) late 0.342 2075/s 48 MiB/s cores 3.01+2.9

bench/compare.py build --repeats 5 $t16 --interface file_library
build: commit 0.344/0.762/1.13/1.84 small 6.65 (5.06) late 0.41 1951/s 46 MiB/s cores 2.94+3.0
build: commit 0.332/0.709/0.975/2.75 small 6.55 (4.71) late 0.362 1933/s 48 MiB/s cores 2.97+3.0
build: commit 0.324/0.705/1.1/3.37 small 6.98 (4.55) late 0.358 2049/s 45 MiB/s cores 2.85+3.0
build: commit 0.334/0.729/1.09/2.26 small 7.01 (4.99) late 0.393 2044/s 48 MiB/s cores 2.98+3.0
build: commit 0.352/0.782/1.2/7.62 small 7.54 (5.46) late 0.383 2022/s 47 MiB/s cores 2.94+3.0
```

## CPU time and the other targets

These ran on a second VM, the first two commands at the same time.

```text
bench/compare.py build --repeats 5 --profile disk --rates 200
build: commit 0.946/59/94.4/114 small 60.8 (2.17) reads 39.8 late 0.0568 202/s 3 MiB/s cores 0.89+4.8 bare 20.6/97.5
build: commit 0.885/2.46/5.47/10 small 2.18 (1.68) reads 1.51 late 0.0484 204/s 4 MiB/s cores 1.02+4.8 bare 1.47/5.96
build: commit 0.877/2.15/5.64/8.32 small 2.23 (1.77) reads 1.74 late 0.0461 203/s 3 MiB/s cores 1.01+4.8 bare 1.49/6.62
build: commit 0.86/1.88/4.26/5.8 small 2.02 (1.62) reads 1.5 late 0.0445 196/s 4 MiB/s cores 1.03+4.8 bare 1.49/5.34
build: commit 0.958/3.24/6.62/10.4 small 3.15 (2.18) reads 2.38 late 0.0474 197/s 3 MiB/s cores 0.91+4.8 bare 1.98/3.11

bench/compare.py "build --poll-time 0s" --repeats 5 --profile memory --workload t1 --volumes 1 --chunks 12 --rates 6000
build: page 0.782/6.72/20.4/35.6 small 6.72 (2.54) late 0.0358 6004/s 94 MiB/s cores 3.28+2.0
build: page 0.705/2.08/6.46/14.5 small 2.08 (1.73) late 0.0236 6000/s 94 MiB/s cores 3.39+2.0
build: page 0.729/2.51/6.59/13.2 small 2.51 (1.93) late 0.0241 5989/s 94 MiB/s cores 3.36+2.0
build: page 0.688/2/6.16/17.2 small 2 (1.67) late 0.0234 5988/s 94 MiB/s cores 3.42+2.0
build: page 0.77/3.29/7.93/15.6 small 3.29 (2.29) late 0.0296 6026/s 94 MiB/s cores 3.36+2.0

bench/compare.py build --repeats 5 --profile memory --workload t6 --volumes 4 --chunks 12 --rates 0
build: page 3.52/20.4/26.9/49.5 small 20.4 (19.2) late 0 49274/s 770 MiB/s cores 14.41+7.7
build: page 3.54/19.3/24.2/32.8 small 19.3 (18.6) late 0 50781/s 793 MiB/s cores 14.61+7.8
build: page 3.08/17.6/22.5/30.6 small 17.6 (16.7) late 0 55334/s 865 MiB/s cores 14.67+7.8
build: page 3.24/16.4/22.3/30.9 small 16.4 (15.5) late 0 57573/s 900 MiB/s cores 14.79+7.8
build: page 3.46/18.1/23.5/40.2 small 18.1 (17.4) late 0 53358/s 834 MiB/s cores 14.76+7.8
```

`bench/run.py --systems cleat roofline --targets T1 T4 T5 T6 T8 T9 T10 T14 T18 --repeats 1 --duration-s 3 --warmup-s 1 --working-set-mib 1024` gave these, among other rows:

| Target | Measure | Result | Target value | Roofline |
| --- | --- | --- | --- | --- |
| T1 | 16 KiB at 6,000/s, memory: p50; p99, ms | 0.196; **0.528**, on 4.6 cores | p99 of 0.25 | |
| T4 | Writes/s with a p99 under 1 ms: eight volumes; one; one chunk | **40,000; 15,000; 15,000** | 80,000; 40,000; 20,000 | |
| T5 | p50 at depth 1: memory; disk, ms | **0.104; 0.414** | 0.076; 0.27 | 0.050; 0.217 |
| T6 | Peak writes/s, memory: one client; four | **42,455; 47,606** | 120,000 | 299,903 for one log |
| T6 | The same, disk | **13,700; 13,692** | 20,000 | 55,177 for one log, so 18,400 for three |
| T8 | 4 KiB p99 beside a bulk writer: memory; disk, ms | **0.598; 1.66** | 0.3; 1.5 | |
| T8 | That writer's MiB/s | 704; **168** | The peer's | |
| T9 | The slowest of 40 writes behind a held one, which took at most 24.4, ms | **2.53** | 1 | |
| T10 | Read p50 at depth 1, ms | 0.063 | 0.07 | 0.024 |
| T10 | Peak reads/s: one client; four | **58,207; 237,502** | 350,000 | |
| T14 | Chunkserver MiB with 400 nearly empty chunks, after the other loads | **554** | 512 | |
| T18 | A bulk writer beside a light volume, % of alone | 97.8, at 1,153 MiB/s | 90 | |

T1, T5 and T9 were not traced in these runs. T9 idles between trials, and [waking a virtual CPU](light-load-latency.md) was its cause before. A gateway's cores at 12 writes/s (T17) were not measured.
The host kept this VM's CPUs waiting for 83 s in total during the first three commands.

## Vitastor

Version 3.2.3 had three OSDs, three replicas and 64 placement groups, on a third VM, with Linux 7.3 instead of 6.18 and a faster disk. Other work may have overlapped the first runs: the load average was 14 at the start. Cleat's generator drove its client library through an adapter, which spins as `libcleat` does. Neither the adapter nor its
start script is in this repository; [the interface](../bench/README.md#other-peers) is. `directsync` writes with `O_SYNC` and `immediate_commit=all`. `fsync` follows each write with a sync, and did not run in the last two loads. Release 0.2.0 ran in the last.
Its TLS and data checksums were off, its reads were not verified, and it had no gateway where Cleat had NBD.

```text
bench/compare.py build --peer ... --profile disk --rates 2000 --duration-s 15 --settle-s 10, and then the model
build: commit 0.369/1.22/3.51/8.73 small 1.1 (0.858) reads 0.594 late 0.02 2011/s 33 MiB/s cores 3.22+11.9 bare 1.08/2.15
directsync: commit 0.643/5.73/12.8/19.4 small 5.31 (4.23) reads 1.81 late 0.0174 1975/s 31 MiB/s cores 0.89+0.0 bare 3.61/9.64
fsync: commit 1.55/1,493/1,703/1,742 small 1,250 (19.5) reads 2.42 late 0.0227 2072/s 36 MiB/s cores 1.00+0.0 bare 3.4/10.2
build: commit 0.338/1.09/2.69/4.25 small 0.975 (0.805) reads 0.516 late 0.0205 2015/s 31 MiB/s cores 3.20+11.9 bare 0.731/1.65
directsync: commit 0.631/3.75/7.01/10.1 small 3.69 (2.88) reads 1.43 late 0.0163 1987/s 30 MiB/s cores 0.89+0.0 bare 3.2/5.3
fsync: commit 0.758/5.6/12.4/31.9 small 6.36 (4.72) reads 1.59 late 0.0182 1993/s 32 MiB/s cores 1.14+0.0 bare 3.17/4.46
build: commit 0.326/0.926/2.31/4.32 small 0.799 (0.733) reads 0.457 late 0.0168 1995/s 32 MiB/s cores 3.20+11.9 bare 0.8/3.99
directsync: commit 0.631/380/688/716 small 244 (3.61) reads 19.9 late 0.0156 2008/s 33 MiB/s cores 0.86+0.0 bare 29.4/80.2
fsync: commit 0.725/5.6/14.1/24.8 small 6.62 (4.47) reads 1.67 late 0.0148 1976/s 32 MiB/s cores 1.04+0.0 bare 2.32/4.12
model: 0.15/0.41(0.40)

The t21 command above, with --duration-s 10 --warmup-s 1 and no --settle-s
build: commit 0.338/0.791/1.02/1.24 small 0.791 (0.737) late 0.213 442/s 42 MiB/s cores 2.42+3.0 bare 0.755/0.886
directsync: commit 0.635/3.06/5.34/6.24 small 3.06 (3.01) late 0.226 439/s 42 MiB/s cores 0.30+0.0 bare 2.02/2.34
fsync: commit 0.778/4.01/4.52/4.83 small 4.01 (3.89) late 0.244 448/s 42 MiB/s cores 0.42+0.0 bare 2.19/2.64
build: commit 0.352/0.868/1.21/2.16 small 0.868 (0.833) late 0.229 432/s 42 MiB/s cores 2.39+3.0 bare 0.746/1.43
directsync: commit 0.651/3.18/4.01/5.29 small 3.18 (3.11) late 0.233 440/s 42 MiB/s cores 0.32+0.0 bare 2.17/2.58
fsync: commit 0.717/3.77/4.59/6.09 small 3.77 (3.62) late 0.244 438/s 42 MiB/s cores 0.38+0.0 bare 2.01/2.29
build: commit 0.457/1.03/1.76/2.49 small 1.03 (0.954) late 0.252 447/s 42 MiB/s cores 2.50+3.0 bare 0.854/1.69
directsync: commit 0.75/3.47/4.42/4.71 small 3.47 (3.39) late 0.248 441/s 42 MiB/s cores 0.36+0.0 bare 2.34/3.08
fsync: commit 0.864/4.23/4.88/6.43 small 4.23 (4.09) late 0.244 446/s 42 MiB/s cores 0.46+0.0 bare 2.23/4.1

--profile disk $t16 --interface nbd --duration-s 10 --warmup-s 1
build: commit 0.459/1.44/5.14/7.32 small 16.4 (6.78) late 0.453 2071/s 47 MiB/s cores 2.82+3.0 bare 1.04/79.9
directsync: commit 0.733/15.8/30.8/34.1 small 19.3 (10.7) late 0.412 2011/s 45 MiB/s cores 0.55+0.0 bare 7.85/21.9
fsync: commit 0.918/22.7/64.2/73.3 small 36.7 (14) late 0.391 2248/s 54 MiB/s cores 0.74+0.0 bare 4.4/5.85
build: commit 0.426/1.15/1.63/1.85 small 11.7 (6.86) late 0.418 1959/s 44 MiB/s cores 2.83+3.0 bare 0.923/1.35
directsync: commit 0.684/10.6/19.1/23.5 small 16.4 (9.47) late 0.367 1983/s 42 MiB/s cores 0.52+0.0 bare 4.69/10
fsync: commit 0.852/13.7/25.4/29.4 small 22.3 (9.31) late 0.36 1932/s 44 MiB/s cores 0.64+0.0 bare 4.17/7.13
build: commit 0.418/1.17/29.5/32 small 14.9 (8.02) late 0.459 2019/s 46 MiB/s cores 2.86+3.0 bare 1.01/29.4
directsync: commit 0.561/10.6/20.2/26.6 small 18 (9.27) late 0.334 2088/s 46 MiB/s cores 0.45+0.0 bare 4.42/6.36
fsync: commit 0.721/11/18/20.9 small 19.1 (7.03) late 0.328 1873/s 43 MiB/s cores 0.54+0.0 bare 3.23/4.74

--profile memory --rates 2000 --duration-s 10
build: commit 0.138/0.492/0.635/0.908 small 0.297 (0.294) reads 0.279 late 0.0184 1990/s 31 MiB/s cores 3.08+11.9
directsync: commit 0.295/0.778/1.86/3.61 small 0.75 (0.721) reads 0.35 late 0.017 1996/s 32 MiB/s cores 0.99+0.0
build: commit 0.142/0.512/0.659/1.27 small 0.334 (0.311) reads 0.315 late 0.0198 2024/s 35 MiB/s cores 3.07+11.9
directsync: commit 0.291/0.803/1.88/2.91 small 0.737 (0.686) reads 0.307 late 0.0162 1988/s 31 MiB/s cores 0.97+0.0
build: commit 0.11/0.434/0.631/2.14 small 0.268 (0.253) reads 0.24 late 0.0173 1974/s 30 MiB/s cores 3.06+11.9
directsync: commit 0.295/0.762/2.28/3.04 small 0.766 (0.657) reads 0.336 late 0.017 1993/s 31 MiB/s cores 0.98+0.0

--profile disk --workload t8 --volumes 1 --chunks 12 --rates 0 --duration-s 5 --warmup-s 1
build: small 0.5/1.46/4.92/103 small 1.46 (0.958) late 0 2026/s 126 MiB/s cores 3.79+2.0 bare 29.7/52.4
0.2.0: small 1.84/32.2/50.9/55 small 32.2 (33.7) late 0 736/s 202 MiB/s cores 3.90+1.6 bare 39.4/43.8
directsync: small 3/7.11/11.3/12.8 small 7.11 (7.55) late 0 1028/s 354 MiB/s cores 1.30+0.0 bare 13.8/29.5
build: small 0.549/1.82/7.41/17 small 1.82 (1.1) late 0 1864/s 128 MiB/s cores 3.86+2.0 bare 2.52/8.61
0.2.0: small 1.93/30.8/47.2/51.1 small 30.8 (32.1) late 0 705/s 198 MiB/s cores 3.84+1.5 bare 40.3/56.9
directsync: small 2.85/7.54/11.3/13.1 small 7.54 (8.95) late 0 1053/s 363 MiB/s cores 1.31+0.0 bare 4.27/104
build: small 0.528/1.69/6.78/21.3 small 1.69 (1.07) late 0 1924/s 118 MiB/s cores 3.84+2.0 bare 1.95/3.04
0.2.0: small 1.92/30.3/49.5/51.4 small 30.3 (31.6) late 0 734/s 206 MiB/s cores 3.90+1.5 bare 36.8/38.4
directsync: small 3.03/7.8/10.6/13.6 small 7.8 (8.24) late 0 1018/s 352 MiB/s cores 1.30+0.0 bare 7.06/21.6
```
