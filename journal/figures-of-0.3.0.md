# Earlier builds of 0.3.0 beside 0.2.0

[The release's own runs](release-0.3.0-runs.md) are later. `final` is commit 3d2d2050 before its last rebase, `new` is commit 11f975da, and `old` is release 0.2.0 (c0b4e74). Each command ran once, and no run is omitted.
The machine was an otherwise idle VM with 32 AMD EPYC vCPUs, Linux 6.18, and ext4 without a journal on one virtual disk.

`cleat-load` of 11f975da did not start with the library of 0.2.0, which lacks the file API. So it was built with the three `#pragma weak` lines that
`bench/load/library_front_end.cc` now has.

## The final series

The rebase added three commits, none to the data path. Later commits were not measured. [Both builds](#both-builds) explains the format.

- T2, T3 and T20 are missed. 0.2.0 did not run again at 24,000 writes/s.
- On the disk, both builds were far slower than in the earlier series, although 0.2.0 is the same code. [This disk stalls by itself](bulk-beside-commits.md), but no bare writer ran beside these runs.
- There, two runs of `final` have a median interval p99 of 5 to 6 ms, against at most 2.4 for 0.2.0. [A later trace](disk-stalls.md) found no regression.

```text
$compare --rates 6000
old commit 0.332/0.975/1.84/7.89 small 0.926 (0.786) reads 0.778 late 0.034 5993/s cores 9.1+12.0 switches 1.1+0.0 packets 13.0+3.6
final commit 0.303/0.791/1.18/8.47 small 0.664 (0.647) reads 0.524 late 0.0333 6010/s cores 9.6+12.0 switches 1.6+0.0 packets 12.9+3.5
old commit 0.336/1.04/1.87/7.12 small 1.02 (0.901) reads 0.872 late 0.0301 5988/s cores 7.7+12.0 switches 1.4+0.0 packets 12.7+3.5
final commit 0.289/0.733/0.995/3.9 small 0.606 (0.596) reads 0.489 late 0.0356 5997/s cores 9.6+12.0 switches 1.5+0.0 packets 13.0+3.5
old commit 0.322/0.934/1.72/8.03 small 0.893 (0.791) reads 0.75 late 0.0302 6040/s cores 8.4+12.0 switches 1.1+0.0 packets 12.9+3.5
final commit 0.297/0.766/1.08/3.64 small 0.631 (0.614) reads 0.502 late 0.0348 5983/s cores 9.6+12.0 switches 1.7+0.0 packets 13.0+3.5

bench/compare.py build --rates 24000
final commit 0.379/1.07/1.74/6.71 small 3.6 (0.94) reads 0.795 late 0.0435 24000/s cores 14.7+12.0 switches 0.1+0.0 packets 9.2+3.5
final commit 0.399/1.15/1.68/3.82 small 2.04 (1.05) reads 0.737 late 0.0402 24035/s cores 14.7+12.0 switches 0.1+0.0 packets 9.0+3.5
final commit 0.379/1.14/1.86/10.1 small 3.36 (1.02) reads 0.807 late 0.0397 24036/s cores 14.0+12.0 switches 0.2+0.0 packets 9.2+3.5

$compare --profile disk --settle-s 30 --rates 2000
old commit 0.565/2.11/4.72/14.6 small 1.98 (1.61) reads 0.963 late 0.0294 1980/s cores 3.4+12.0 switches 6.7+0.0 packets 13.1+3.5
final commit 0.496/6.49/16.2/29 small 6.42 (4.98) reads 4.33 late 0.0264 2015/s cores 3.3+11.9 switches 3.8+0.1 packets 13.5+3.5
old commit 0.553/10.9/29.6/66.5 small 12.1 (1.95) reads 5.21 late 0.028 1989/s cores 3.4+12.0 switches 6.2+0.0 packets 13.0+3.5
final commit 0.545/8.13/13.4/19.3 small 8.06 (6.01) reads 4.92 late 0.026 2009/s cores 3.3+11.9 switches 2.9+0.2 packets 13.4+3.5
old commit 0.61/17.3/118/166 small 16.6 (2.42) reads 5.93 late 0.0297 2023/s cores 3.4+12.0 switches 6.3+0.0 packets 12.8+3.4
final commit 0.492/10.8/39.8/65.1 small 9.31 (1.23) reads 4.18 late 0.0273 2010/s cores 3.3+11.9 switches 3.6+0.1 packets 13.4+3.4
```

## Findings at 11f975da

- The median commit p99 is lower than that of 0.2.0 in every comparison with three runs. On the reference profile, part of that is [a more accurate emulation](disk-submission.md#what-the-injection-added).
- T2, T3, T20 and T21 are missed. T16 holds only through NBD, in two of three runs. T11 is missed during a rebuild and a flood.
- The worst run at 2,000 writes/s on the disk has a p99 of 110 ms, against 7.5 ms for 0.2.0. Each build's first run was its worst. The cause was not traced.
- The servers use more cores than those of 0.2.0, except at 24,000 writes/s.
- At 24,000 writes/s, 0.2.0 completes about 21,000, so its latency measures a growing backlog. The new build holds the rate, but the p99 of all small writes is 74 to 327 ms.
  The generator's own lateness, 0.9 to 1.5 ms at the p99, is about as large as the target.

## Both builds

`commit` is the p50, p99, p99.9 and maximum in ms. `small` is the p99 of small writes, with the median p99 of 250 ms intervals in parentheses. `reads` and `late` are the p99 of reads
and of the generator's lateness. The rate of writes follows. Cores, and context switches and packets for each write, are servers + clients.

`$compare` stands for `bench/compare.py OLD_BUILD_DIRECTORY build`. Its default is three alternating runs of 30 s, with a working set of 1 GiB.

```text
$compare --rates 6000
old commit 0.352/0.971/1.58/6.96 small 0.852 (0.786) reads 0.692 late 0.0428 5952/s cores 7.1+12.0 switches 2.2+0.0 packets 13.1+3.6
new commit 0.297/0.819/1.45/10.7 small 0.7 (0.598) reads 0.512 late 0.0356 5999/s cores 9.5+11.9 switches 1.4+0.3 packets 12.9+3.4
old commit 0.338/0.987/1.63/5.15 small 0.93 (0.866) reads 0.737 late 0.0343 6042/s cores 8.0+12.0 switches 1.7+0.0 packets 12.7+3.5
new commit 0.299/0.766/1.14/3.4 small 0.643 (0.608) reads 0.5 late 0.0387 6032/s cores 9.6+12.0 switches 1.3+0.0 packets 12.9+3.5
old commit 0.328/0.897/1.34/6.51 small 0.807 (0.772) reads 0.627 late 0.0325 6004/s cores 9.0+12.0 switches 1.5+0.0 packets 13.0+3.5
new commit 0.303/0.766/1.04/1.63 small 0.635 (0.616) reads 0.481 late 0.0356 5975/s cores 9.5+12.0 switches 1.5+0.0 packets 12.9+3.5

$compare --rates 24000
old commit 1.71/28,320/28,723/28,782 small 27,246 (15,848) reads 4,194 late 2.97 20812/s cores 16.1+12.0 switches 0.4+0.1 packets 9.0+3.5
new commit 0.639/97.5/445/494 small 327 (77.1) reads 153 late 1.38 23912/s cores 14.2+11.1 switches 0.4+2.3 packets 7.8+3.2
old commit 1.68/28,454/29,093/29,093 small 27,246 (15,625) reads 2,089 late 0.537 20786/s cores 17.0+12.0 switches 0.2+0.1 packets 9.0+3.5
new commit 0.598/6.49/29.6/49.2 small 107 (58.2) reads 71.3 late 0.909 24049/s cores 14.2+11.2 switches 0.4+2.5 packets 7.9+3.2
old commit 1.31/24,025/24,830/24,928 small 22,817 (11,357) reads 6,778 late 82.3 21223/s cores 17.9+11.8 switches 0.1+0.3 packets 9.2+3.4
new commit 0.627/7.24/20.3/46.8 small 74.4 (41.5) reads 46.9 late 1.51 24144/s cores 13.8+10.5 switches 0.4+2.9 packets 7.9+3.1

$compare --profile disk --settle-s 30 --rates 2000
old commit 0.659/7.47/22.3/37.6 small 7.37 (4.36) reads 5.18 late 0.0351 2007/s cores 3.5+12.0 switches 5.3+0.0 packets 13.0+3.4
new commit 0.586/110/277/300 small 106 (2.69) reads 56.9 late 0.0402 2008/s cores 3.9+11.9 switches 3.1+0.1 packets 13.4+3.5
old commit 0.61/2.51/4.82/7.36 small 2.46 (1.99) reads 1.41 late 0.0333 1999/s cores 3.5+12.0 switches 4.9+0.0 packets 13.1+3.4
new commit 0.514/1.91/13.4/28.3 small 1.86 (1.28) reads 1.34 late 0.0289 2002/s cores 3.7+11.9 switches 4.4+0.1 packets 13.5+3.4
old commit 0.561/2.8/18.2/46.4 small 2.61 (1.93) reads 1.46 late 0.0257 2012/s cores 3.5+12.0 switches 6.1+0.0 packets 13.0+3.4
new commit 0.487/1.4/3.44/6.86 small 1.36 (1.13) reads 0.963 late 0.0294 1999/s cores 3.4+11.9 switches 4.2+0.1 packets 13.6+3.4

$compare --profile disk --workload t21 --volumes 1 --chunks 1 --rates 0 --working-set-mib 512 --interface nbd --settle-s 15 --duration-s 12
old commit 0.606/23.7/43.3/47.7 small 23.7 (1.96) late 0.186 430/s cores 1.8+3.0 switches 25.6+4.3 packets 9.6+2.4
new commit 0.553/1.83/6.49/8.16 small 1.83 (1.34) late 0.295 430/s cores 2.5+3.0 switches 17.2+0.5 packets 12.5+2.5
old commit 0.7/19.5/56.9/60.4 small 19.5 (2.67) late 0.19 433/s cores 1.9+3.0 switches 23.8+0.4 packets 9.5+2.4
new commit 0.489/1.27/3.03/4.93 small 1.27 (1.14) late 0.241 438/s cores 2.5+3.0 switches 17.2+0.5 packets 12.3+2.4
old commit 0.61/33.2/45.6/50.1 small 33.2 (2.26) late 0.229 439/s cores 1.8+3.0 switches 26.7+0.4 packets 9.4+2.4
new commit 0.522/1.41/5.57/6.24 small 1.41 (1.25) late 0.248 440/s cores 2.5+3.0 switches 16.8+0.5 packets 12.3+2.4

$compare --profile disk --rates 6000 --repeats 2 --duration-s 10
old commit 1.23/4.92/9.96/14.5 small 5.01 (3.63) reads 1.98 late 0.0364 6004/s cores 6.8+12.0 switches 4.3+0.0 packets 12.3+3.6
new commit 1.34/95.9/175/193 small 134 (5.21) reads 42.2 late 0.0392 6006/s cores 7.1+12.0 switches 4.1+0.0 packets 12.5+3.6
old commit 2.09/426/520/542 small 350 (34) reads 80.2 late 0.0435 6053/s cores 6.9+12.0 switches 4.5+0.0 packets 11.3+3.5
new commit 0.987/5.67/9.11/13.1 small 5.34 (3.38) reads 2.03 late 0.0335 6067/s cores 7.0+12.0 switches 4.1+0.0 packets 12.8+3.6

t16="--workload t16 --volumes 1 --chunks 12 --rates 0 --duration-s 8"
$compare $t16 --interface nbd
old commit 0.424/1.42/2.38/2.87 small 8.72 (6.59) late 0.334 2084/s cores 2.2+3.0 switches 5.1+0.1 packets 3.3+0.8
new commit 0.332/0.938/1.36/1.9 small 5.96 (4.15) late 0.336 1973/s cores 2.9+3.0 switches 1.0+0.1 packets 4.1+0.8
old commit 0.43/1.44/2.59/3.27 small 11.3 (7) late 0.348 2217/s cores 2.3+3.0 switches 4.5+0.1 packets 3.3+0.8
new commit 0.334/0.762/1.23/1.44 small 9.57 (4.95) late 0.34 2066/s cores 2.9+3.0 switches 0.9+0.1 packets 3.8+0.7
old commit 0.434/1.48/3.31/5.06 small 8.13 (6.97) late 0.34 2055/s cores 2.3+3.0 switches 5.1+0.1 packets 3.4+0.8
new commit 0.328/0.713/1.16/1.61 small 6.52 (5.26) late 0.33 1990/s cores 3.0+3.0 switches 1.0+0.1 packets 4.0+0.8

bench/compare.py build $t16 --interface mount --repeats 2
new commit 0.395/1.05/1.69/2.28 small 9.37 (7.54) late 0.367 2212/s cores 3.0+2.9 switches 0.9+1.3 packets 6.7+1.4
new commit 0.408/1.19/1.84/2.33 small 9.5 (7.72) late 0.336 1979/s cores 3.0+2.9 switches 0.9+1.3 packets 6.2+1.3

bench/compare.py build $t16 --interface file_library --repeats 2
new commit 0.326/1.35/1.86/3.67 small 5.51 (4.41) late 0.326 2114/s cores 2.9+3.0 switches 1.2+0.0 packets 3.9+0.8
new commit 0.315/1.04/1.98/3.79 small 5.51 (4.09) late 0.358 1858/s cores 3.0+3.0 switches 1.3+0.0 packets 4.3+0.8
```

## The disk's roofline

`cleat-roofline --directory /var/tmp --filter durable_write_polling --group-commit --loops 3 --rate 2000 --duration 4s` ran just after the mix at 2,000 writes/s.
It has no reads, checkpoints, bulk writes or network.

| p50, µs | p99 | p99.9 | Writes/s of three logs | CPU µs for each write |
| --- | --- | --- | --- | --- |
| 180.6 | 461.1 | 616.8 | 6,107 | 488.1 |
| 178.5 | 444.5 | 690.2 | 5,997 | 500.3 |
| 176.5 | 440.7 | 598.2 | 5,926 | 501.3 |

## Disturbances

`bench/tail.py --duration-s 8 --disturbances rejoin rebuild rolling_restart flood pause added_node`, on the new build only. Latencies are in ms, and cover 2 s before the
disturbance and 8 s from its start. Four of the operations took about a tenth of that time or less, so their percentiles mostly describe the time before and after. The node held 443 to 454 MiB.

| Disturbance | Commit p50 | p99 | p99.9 | Worst volume's p99 | Read p99 | Longest stall | Generator p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rejoin` | 0.305 | 0.811 | 1.31 | 0.918 | 0.481 | 12.5 | 0.0402 |
| `rebuild` | 0.315 | 1.16 | 3.57 | 1.61 | 0.913 | 26.6 | 0.055 |
| `rolling_restart` | 0.309 | 0.864 | 1.5 | 0.987 | 9.7 | 15.6 | 0.0425 |
| `flood` | 0.557 | 5.67 | 12.4 | 7.57 | 4.59 | 114 | 1.58 |
| `pause` | 0.293 | 0.991 | 184 | 185 | 0.469 | 207 | 0.0328 |
| `added_node` | 0.297 | 0.815 | 1.7 | 1.65 | 0.627 | 17.6 | 0.0321 |

| Disturbance | Operation, s | Usual p99 after, s | The node's primaries before, after | Handovers | Failovers |
| --- | --- | --- | --- | --- | --- |
| `rejoin` | 0.66 | 0 | 44, 0 | 0 | 44 |
| `rebuild` | 1.10 | 1.0 | 45, 0 | 134 | 45 |
| `rolling_restart` | 7.68 | 0 | 45, 0 | 623 | 0 |
| `flood` | | 7.75 | 45, 46 | 0 | 0 |
| `pause` | 1.03 | 0.5 | 45, 0 | 0 | 45 |
| `added_node` | 0.48 | 0 | 45, 45 | 0 | 0 |
