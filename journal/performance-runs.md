# The runs behind the performance page

These runs were published with 0.2.0. [docs/performance.md](../docs/performance.md) has the method and the current figures. [release-figures.md](release-figures.md) has the runs of 0.1.0.

The *wait* is the total time for which the vCPUs waited for the host during a series. Each list has every run, in order.

## The mix on a disk (f6c6540)

One cluster with 2 GiB, a warm-up of 2 s, and the rates in this order. The floor ran after each run, for half as long. The wait was 31 s in 344 s.

| ms | 2,000/s, 30 s | 200/s, 8 s | 6,000/s, 8 s |
| --- | --- | --- | --- |
| Commit p50 | 0.565, 0.494, 0.586, 0.561, 0.528 | 0.688, 0.516, 0.627 | 1.34, 1,359, 1,032 |
| Commit p99 | 3,070, 2.09, 23.2, 152, 7.27 | 3.7, 1.08, 1.47 | 45.6, 6,744, 6,711 |
| Commit p99.9 | 3,355, 4.33, 46.4, 296, 15.9 | 7.29, 1.81, 2.79 | 56.1, 6,979, 6,833 |
| Small writes' p99 | 2,852, 2.06, 14.8, 42.7, 7.11 | 3.08, 1.05, 1.34 | 30.5, 6,375, 6,610 |
| Those of the worst volume | 3,003, 2.31, 29.9, 230, 8.78 | | |
| Page p99 | 2,416, 2.07, 9.63, 14.9, 7.11 | | |
| Batch p99 | 2,500, 20.2, 53.7, 127, 31.2 | | |
| Read p99 | 1,393, 0.70, 4.18, 7.27, 4.03 | 2.06, 0.745, 0.926 | 1.14, 277, 208 |
| The floor's p99 | 0.675, 0.642, 0.571, 0.782, 0.66 | 1.3, 0.648, 0.664 | 2.95, 45.6, 3.08 |
| Cores | 3.25, 3.10, 3.06, 3.13, 3.09 | 1.51, 1.50, 1.50 | 6.13, 5.70, 5.86 |

The cause of these tails is unknown, and the series was not repeated. The worst run was the first after the prefill. Reads slow down
with the commits, as they do at 4 GiB in [commit-path.md](commit-path.md), which suggests the host's disk cache. The floor reads
nothing and ran at other moments, so it can neither confirm nor exclude that. A fault in Cleat that only long runs show is possible too.

Through the gateways (5 s after a warm-up of 1 s, a wait of 0.05 s), the commit p99 was 11, 5.18 and 20.3 ms over NBD, and 5.7, 8.45 and 2.61 on a mount.

## Alternating with 9f2d265 (f6c6540)

On the disk each cluster had 1 GiB, so that both together had 2 GiB. The waits were 0.4 to 1.1 s for each series.

| | Length; warm-up, s | f6c6540 | 9f2d265 |
| --- | --- | --- | --- |
| Commit p99 on the disk at 200/s, ms | 5; 1 | 1.34, 1.68, 1.10 | 0.864, 0.864, 0.963 |
| At 2,000/s | 5; 1 | 2.52, 1.56, 1.43 | 1.52, 1.45, 1.84 |
| At 6,000/s | 5; 1 | 13.4, 7.63, 27.3 | 37, 24.1, 77.6 |
| T2, commit p99 | 5; 2 | 1.12, 1.18, 0.967 | 0.692, 0.676, 0.676 |
| T2, commit p99.9 | | 3.15, 2.31, 1.61 | 0.963, 0.979, 0.901 |
| T2, small writes' p99 | | 0.991, 1.08, 0.84 | 0.549, 0.532, 0.541 |
| T4, 8 volumes, thousands/s | 1.5; 0.5 | 25, 25, 25 | 60, 50, 50 |
| T4, one volume | | 20, 20, 20 | 40, 30, 30 |
| T4, one chunk | | 20, 15, 15 | 10, 10, 10 |
| T6, disk, four clients | 3; 1 | 15.4, 13.9, 12.3 | 18.9, 16.2, 16.4 |
| T6, emulated memory, four clients | 2.5; 1 | 48.9, 51.6, 49.4 | 87.3, 88.1, 92.8 |
| T6, emulated memory, one client | | 46.3, 45.7, 44.2 | 73.1, 70.3, 68.8 |

## Network threads and two disks (7da2014)

Alternating runs of 6 s, and 2 s for the peak, after a warm-up of 1 s. The host was busy: the wait was 24 s in 157 s.

| | Default | Cores | Variant | Cores |
| --- | --- | --- | --- | --- |
| Commit p99 on the disk at 2,000/s with 1 GiB, ms; `--network-threads 0` | 8.98, 9.24, 131 | 3.1 | 94.4, 43.3, 1.5 | 3.0 |
| On the reference profile at 6,000/s; the same variant | 1.13, 1.73, 1.16 | 7.5 | 2.31, 9.63, 2.23 | 3.7 |
| Peak of four clients on emulated memory, thousands/s; `--disks 2` | 44.6, 42.9, 41.3 | 14.8 | 51.9, 48.9, 51.3 | 18.9 |

Network threads halve the p99 on the reference profile, on twice the cores. The runs on the disk rank nothing.
The runs with neighbors and faults are in [scheduler.md](scheduler.md#the-final-runs).

## After the scheduler, with four shards

Commit `7c60f9f`, alternating with release 0.1.0 on an idle virtual machine of 32 AMD EPYC vCPUs and one virtual disk. The mix
ran for 9 s, and the other loads for 1.5 to 4.5 s. The host was busy during the release's first run.

```sh
bench/run.py --targets T2 T3 T6 T11 T17 T18 T19 --profiles disk reference emulated \
    --systems cleat baseline --duration-s 3 --warmup-s 2 --working-set-mib 1024
```

| Measure | Profile | Target | 7c60f9f | 0.1.0 |
| --- | --- | --- | --- | --- |
| Commit p99 at 200 writes/s, ms | disk | | 1.9 (2.2) | 1.1 (1.5) |
| At 2,000 writes/s | disk | 1 | 1.7 (1.9) | 1.8 (3.5) |
| At 6,000 writes/s | disk | 1.5 | 38 (62) | 79 (120) |
| Cores of the three servers at 200; 2,000 writes/s | disk | 1.5; 3 | 12; 12 | 12; 12 |
| Peak 16 KiB writes/s, one client | disk | 20,000 | 14,900 (14,300) | 15,000 (12,900) |
| Four clients | disk | 20,000 | 13,600 (12,000) | 16,000 (15,200) |
| Four clients | emulated memory | 100,000 | 82,800 (70,400) | 82,600 (81,100) |
| Commit p99 at 6,000 writes/s, ms | reference | 0.5 | 0.75 (0.79) | 0.75 (0.84) |
| Small writes' p99 at that rate, ms | reference | 0.5 | 0.61 (0.64) | 0.61 (0.69) |
| Beside a flooding volume | reference | 1 | 0.86 (7.7) | 0.68 (1.6) |
| With one disk at 50 ms | reference | 1 | 0.90 (5.0) | 0.82 (1.1) |
| During a rebuild | reference | 1 | 0.77 (2.3) | 0.70 (0.92) |
| A bulk writer beside a light volume, % of its rate alone | reference | 70 | 99 (98) | 13 (12) |
| Time until the usual p99 after a burst; a killed primary, s | reference | 1 | 0.6 (1.1); 0.9 | 0.6 (1.1); 0.9 |

The reference and emulated profiles use an [emulated disk](../bench/README.md#the-emulated-disk), not the production I/O path.
On the disk, twelve shards flush one device, with 2.9 write requests for each replica write. At 6,000 writes/s a commit takes about
as long as the interval between the busiest volume's commits, so that p99 is queueing. The single high runs beside a flood, a slow disk
and a rebuild are unexplained.
