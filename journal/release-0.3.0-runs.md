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
| T17: 3 cores | 3.4 | | [Three spinning shards](polling-cores.md), plus kernel workers and network threads |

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
