# The figures of release 0.1.0

These are from commit `30dd2b4` unless stated, and the baseline is `341f002`. All use the default settings of that time: TLS and
checksums on, and three chunkservers of four shards each on one machine. They are the median of three runs, with the worst in
parentheses. The memory profile copied on the shard's thread, as the emulated memory profile does now; tmpfs with default settings is now slower.
[release-targets.md](release-targets.md) judges these figures against their targets, and [docs/performance.md](../docs/performance.md) has today's.

## The whole suite

"Depth 4 × 64" is four clients at depth 64 each. On disk, all three systems' replicas share one virtual disk.

| # | Profile | Measure | Cleat | Baseline | Cleat ÷ Baseline | Ceph |
| --- | --- | --- | --- | --- | --- | --- |
| T1 | memory | 16 KiB at 6,000/s, p50, ms | 0.165 (0.171) | 0.153 (0.191) | 1.08 | 3.13 (6.19) |
| T1 | memory | 16 KiB at 6,000/s, p99, ms | 0.317 (0.346) | 0.362 (0.444) | 0.876 | 5.8 (14.4) |
| T1 | memory | 16 KiB at 6,000/s, p99.9, ms | 0.438 (0.461) | 0.635 (0.745) | 0.69 | 8.85 (19.3) |
| T1 | memory | achieved writes/s | 5,990 (5,960) | 6,020 (6,010) | 0.995 | 6,020 (5,980) |
| T1 | memory | server cores in use | 12 (12) | 12.1 (12.1) | 0.992 |  |
| T1 | memory | generator lateness p99, ms | 0.0303 (0.0364) | 0.0298 (0.0371) | 1.02 |  |
| T2 | reference | database mix, small writes p50, ms | 0.348 (0.424) | 0.446 (0.508) | 0.78 |  |
| T2 | reference | database mix, small writes p99, ms | 2.67 (2.69) | 4.29 (5.51) | 0.622 |  |
| T2 | reference | database mix, small writes p99.9, ms | 5.11 (25.8) | 8.45 (13.5) | 0.605 |  |
| T2 | reference | worst volume's small writes p99, ms | 3.49 (18.6) | 6.06 (11) | 0.576 |  |
| T2 | reference | commit p99, ms | 3.03 (3.05) | 5.05 (8.29) | 0.6 |  |
| T2 | reference | page p99, ms | 2.2 (2.38) | 3.31 (3.9) | 0.665 |  |
| T2 | reference | batch p99, ms | 11 (14.5) | 17.2 (21.5) | 0.64 |  |
| T2 | reference | reads p99, ms | 1.62 (2.67) | 3.13 (3.21) | 0.518 |  |
| T2 | reference | generator lateness p99, ms | 0.066 (0.381) | 0.177 (0.295) | 0.373 |  |
| T3 | disk | 16 KiB at 6,000/s, p50, ms | 3,000 (3,120) | 2,520 (2,970) | 1.19 | 10.8 (15) |
| T3 | disk | 16 KiB at 6,000/s, p99, ms | 4,330 (4,530) | 3,340 (4,930) | 1.3 | 18.2 (23.2) |
| T3 | disk | 16 KiB at 6,000/s, p99.9, ms | 4,660 (4,700) | 3,840 (5,270) | 1.21 | 22.2 (26.1) |
| T3 | disk | achieved writes/s | 2,380 (1,200) | 2,060 (1,440) | 1.16 | 5,250 (4,030) |
| T3 | disk | server cores in use | 10.7 (11.2) | 3.51 (11.7) | 3.05 |  |
| T3 | disk | generator lateness p99, ms | 0.537 (0.569) | 0.428 (2.88) | 1.25 |  |
| T4 | reference | highest 16 KiB writes/s with p99 under 1 ms, 8 volumes | 25,000 (25,000) | 10,000 (0) | 2.5 |  |
| T4 | reference | highest 16 KiB writes/s with p99 under 1 ms, one volume | 20,000 (20,000) | 15,000 (15,000) | 1.33 |  |
| T4 | reference | highest 16 KiB writes/s with p99 under 1 ms, one chunk | 6,000 (6,000) | 6,000 (6,000) | 1 |  |
| T5 | memory | 16 KiB at depth 1, p50, ms | 0.139 (0.152) | 0.152 (0.158) | 0.914 | 2.11 (2.28) |
| T5 | disk | 16 KiB at depth 1, p50, ms | 0.518 (0.537) | 0.803 (0.836) | 0.645 | 2.93 (3.69) |
| T6 | memory | 16 KiB writes/s, depth 1 × 64 | 53,500 (53,300) | 47,700 (40,500) | 1.12 | 9,550 (8,800) |
| T6 | disk | 16 KiB writes/s, depth 1 × 64 | 6,070 (4,120) | 3,300 (2,480) | 1.84 | 4,300 (3,710) |
| T6 | memory | 16 KiB writes/s, depth 4 × 64 | 68,600 (66,000) | 47,900 (41,500) | 1.43 | 13,100 (10,500) |
| T6 | disk | 16 KiB writes/s, depth 4 × 64 | 9,090 (2,190) | 1,870 (1,630) | 4.86 | 5,300 (5,160) |
| T7 | memory | server CPU per write, depth 1 × 64, µs | 224 (225) | 289 (337) | 0.775 | 1,670 (1,730) |
| T7 | memory | server CPU per write, depth 4 × 64, µs | 176 (182) | 272 (289) | 0.647 | 1,480 (1,540) |
| T8 | memory | 4 KiB p99 beside a 512 KiB writer, ms | 0.41 (0.51) | 0.762 (0.807) | 0.538 | 6.65 (7.37) |
| T8 | memory | the 512 KiB writer, MiB/s | 760 (755) | 616 (592) | 1.23 | 349 (346) |
| T9 | reference, bulk +20 ms | 40 × 4 KiB behind 512 KiB, p99, ms | 1.29 (1.43) | 4.59 (4.92) | 0.281 |  |
| T9 | reference, bulk +20 ms | slowest 4 KiB write of all trials, ms | 1.33 (1.49) | 5.45 (6.26) | 0.244 |  |
| T9 | reference, bulk +20 ms | the 512 KiB write, p50, ms | 22.2 (22.2) | 23.5 (24.1) | 0.945 |  |
| T9 | reference, bulk +20 ms | the slowest 512 KiB write, ms | 22.4 (25.7) | 25.2 (26.4) | 0.889 |  |
| T10 | memory | 16 KiB read at depth 1, p50, ms | 0.0963 (0.0978) | 0.0968 (0.0993) | 0.995 | 0.561 (0.643) |
| T10 | memory | 16 KiB reads/s, depth 1 × 64 | 51,400 (43,600) | 44,100 (37,600) | 1.17 | 39,600 (39,100) |
| T10 | memory | 16 KiB reads/s, depth 4 × 64 | 184,000 (179,000) | 137,000 (136,000) | 1.34 | 87,000 (82,500) |
| T11 | reference | small writes p99 beside a flooding volume, ms | 1.88 (2.98) | 491 (617) | 0.00383 |  |
| T11 | reference | small writes p99 with one disk at 50 ms, ms | 3,200 (3,670) | 3.67 (23.3) | 872 |  |
| T11 | reference | small writes p99 during a rebuild, ms | 1.29 (1.7) | 2.93 (3.77) | 0.44 |  |
| T11 | reference | that rebuild, MiB/s | 385 (385) | 387 (381) | 0.995 |  |
| T12 | memory | longest write stall, primary killed, s | 0.505 (0.524) | 0.531 (0.598) | 0.951 | 1.72 (2.27) |
| T12 | memory | longest write stall, primary paused, s | 0.563 (0.565) | 0.606 (0.699) | 0.929 | 25.4 (26.7) |
| T14 | memory | chunkserver memory with 400 nearly empty chunks, MiB | 756 (762) | 518 (536) | 1.46 |  |

## Cleat alone on quieter hosts

Every run is listed. The wait is the total time for which the vCPUs waited for the host during a run.

| # | Measure | Quiet: a wait of 0.1 to 2 s | Commit | A wait of 4 to 9 s, at `b958340` |
| --- | --- | --- | --- | --- |
| T2 | p50, ms | 0.299; 0.285; 0.283 | `5739bad` | 0.313; 0.313; 0.299 |
| T2 | p99, ms | 0.647; 0.643; 0.631 | `5739bad` | 0.754; 0.766; 0.631 |
| T2 | p99.9, ms | 1.11; 1.08; 0.97 | `5739bad` | 1.9; 1.23; 0.99 |
| T3 | p50, ms | 0.86; 0.80; 0.92 | `a2e2569` | 1.14; 1.62; 2.13 |
| T3 | p99, ms | 3.2; 2.2; 3.5 | `a2e2569` | 72; 18; 61 |
| T4 | 8 volumes, thousands/s | 40; 30; 60 | `e32317b` | |
| T4 | One volume; one chunk | 30; 30; 40. 6; 10; 10 | `e32317b` | |
| T6 | Memory, depth 4 × 64, thousands/s | 68.1; 81.4; 82.9 | `5739bad` | |
| T6 | Disk, depth 4 × 64, thousands/s | 16.5; 15.9; 14.8 | `a2e2569` | 15.5; 13.8; 13.6 |
| T7 | Depth 4 × 64, µs | 176; 147; 145 | `5739bad` | |
| T8 | p99, ms | 0.37; 0.33; 0.33 | `5739bad` | |
| T9 | Slowest, ms | 1.12; 1.08; 0.94 | `5739bad` | 1.39; 1.76; 1.5 |
| T11 | Flood, ms | 0.79; 0.92; 0.70 | `e32317b` | 3.64; 0.97; 0.91 |
| T11 | Slow disk, ms | 0.93; 0.84; 0.69 | `e32317b` | **3,825**; 0.99; **156** |
| T11 | Rebuild, ms | 0.72; 0.91; 0.76 | `e32317b` | 0.75; 1.02; 0.94 |

## The floor

From `cleat-floor` in the runs of the whole suite. The replicas' flushes serialize on the one disk, which raises the
floor of a write there to about 0.30 ms ([disk-submission.md](disk-submission.md)).

| Measure | memory | reference | disk |
| --- | --- | --- | --- |
| 16 KiB TLS round trip p50, ms | 0.0309 (0.0325) | 0.0861 (0.0896) | 0.0238 (0.0288) |
| 16 KiB TLS round trip p99, ms | 0.0744 (0.0806) | 0.159 (0.196) | 0.0599 (0.0614) |
| 16 KiB durable write p50, ms | 0.0033 (0.0033) | 0.0622 (0.0629) | 0.13 (0.153) |
| 16 KiB durable write p99, ms | 0.0051 (0.0054) | 0.0939 (0.102) | 0.278 (0.309) |
| 16 KiB durable write, 3 logs at 6,000/s, p50, ms | 0.0047 (0.0048) | 0.0646 (0.0648) | 0.267 (0.273) |
| 16 KiB durable write, 3 logs at 6,000/s, p99, ms | 0.0385 (0.0395) | 0.117 (0.117) | 0.659 (0.701) |
| 2 round trips + 1 durable write, p50, ms | 0.0649 (0.0683) | 0.234 (0.241) | 0.177 (0.211) |
| durable 16 KiB writes/s, one thread at depth 64 | 275,000 (264,000) | 226,000 (194,000) | 87,200 (87,000) |

## Latency against load

![p99 against achieved write rate for Cleat and Ceph](latency.png)

Poisson 16 KiB writes in the memory profile; Cleat has four volumes and four client processes.

| Offered writes/s | 3,000 | 6,000 | 12,000 | 24,000 | 48,000 | 72,000 | 96,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cleat p99, ms | 0.31 (0.33) | 0.31 (0.31) | 0.32 (0.34) | 0.42 (0.45) | 1.28 (1.77) | 6 (90) | saturated |
| Ceph p99, ms | 5.08 (5.14) | 6 (8.03) | saturated | | | | |

Waking a halted virtual CPU takes up to milliseconds ([light-load-latency.md](light-load-latency.md)). Shards
poll for 100 ms after each payload instead, so **they occupy their cores even at light load**: nine cores for 200 writes/s
in one test. All latencies here include that benefit. [event-loop-waiting.md](event-loop-waiting.md) has the cost of each `poll_time`.

## Vitastor

This is **a separate run on another 32-core machine**, so compare only within this table. Vitastor 3.0.8 ran under
`bench/run.py --peer`, alternating with Cleat, with three OSDs, synchronous direct I/O, and no TLS or data checksums.
Runs lasted 2 s.

| # | Profile | Measure | Cleat | Vitastor |
| --- | --- | --- | --- | --- |
| T1 | memory | 16 KiB at 6,000/s, p50, ms | 0.138 (0.15) | 0.766 (0.807) |
| T1 | memory | 16 KiB at 6,000/s, p99, ms | 0.338 (0.35) | 1.78 (2.11) |
| T1 | memory | 16 KiB at 6,000/s, p99.9, ms | 0.494 (0.498) | 2.18 (2.8) |
| T1 | memory | achieved writes/s | 5,993 (5,910) | 6,058 (6,041) |
| T3 | disk | 16 KiB at 6,000/s, p50, ms | 0.672 (0.705) | 15.9 (20.3) |
| T3 | disk | 16 KiB at 6,000/s, p99, ms | 3.08 (24) | 32.4 (33.2) |
| T3 | disk | 16 KiB at 6,000/s, p99.9, ms | 3.96 (34.9) | 42.7 (43.3) |
| T3 | disk | achieved writes/s | 6,023 (5,987) | 3,663 (2,902) |
| T5 | memory | 16 KiB at depth 1, p50, ms | 0.134 (0.136) | 0.473 (0.494) |
| T5 | disk | 16 KiB at depth 1, p50, ms | 0.485 (0.614) | 1.04 (1.04) |
| T6 | memory | 16 KiB writes/s, depth 1 × 64 | 72,306 (68,462) | 23,970 (21,153) |
| T6 | disk | 16 KiB writes/s, depth 1 × 64 | 14,774 (10,059) | 4,437 (2,689) |
| T6 | memory | 16 KiB writes/s, depth 4 × 64 | 87,176 (69,435) | 18,909 (11,110) |
| T6 | disk | 16 KiB writes/s, depth 4 × 64 | 18,840 (13,447) | 3,165 (3,047) |
| T7 | memory | server CPU per write, depth 1 × 64, µs | 166 (176) | 195 (209) |
| T7 | memory | server CPU per write, depth 4 × 64, µs | 138 (173) | 243 (350) |
| T8 | memory | 4 KiB p99 beside a 512 KiB writer, ms | 0.358 (0.387) | 4.88 (5.87) |
| T8 | memory | the 512 KiB writer, MiB/s | 1,149 (1,142) | 469 (433) |
| T10 | memory | 16 KiB read at depth 1, p50, ms | 0.0737 (0.0783) | 0.249 (0.322) |
| T10 | memory | 16 KiB reads/s, depth 1 × 64 | 89,392 (88,904) | 33,984 (32,978) |
| T10 | memory | 16 KiB reads/s, depth 4 × 64 | 350,777 (316,920) | 125,166 (97,239) |

Vitastor's T3 is saturated. In an earlier run on another machine it reached 30,800 writes/s at 150 µs of CPU each in
memory and 7,400 on disk, and stalled for 13 s in T12.

## NBD and request sizes

Memory profile. At 16 KiB, NBD adds 44 µs to a write, which meets the target of 50, and **60 µs to a read, which misses it**.
The baseline adds 17 and 32 µs, to a slower C API. The cause of the difference is unknown.

| Measure | Cleat | Baseline | Cleat ÷ Baseline |
| --- | --- | --- | --- |
| 16 KiB write at depth 1, C API without polling, p50, ms | 0.174 (0.18) | 0.207 (0.211) | 0.841 |
| 16 KiB write at depth 1, fio over NBD, p50, ms | 0.218 (0.222) | 0.224 (0.257) | 0.973 |
| 1 MiB write at depth 1, C API without polling, p50, ms | 3.72 (4.39) | 4.42 (4.82) | 0.842 |
| 1 MiB write at depth 1, fio over NBD, p50, ms | 4.49 (4.62) | 3.65 (5.93) | 1.23 |
| 16 KiB writes/s, fio over NBD, depth 8 × 8 | 26,900 (25,600) | 24,800 (18,900) | 1.08 |
| 16 KiB read at depth 1, C API without polling, p50, ms | 0.127 (0.153) | 0.141 (0.155) | 0.901 |
| 16 KiB read at depth 1, fio over NBD, p50, ms | 0.187 (0.189) | 0.173 (0.206) | 1.08 |
| 1 MiB read at depth 1, C API without polling, p50, ms | 1.7 (2.24) | 1.61 (2.44) | 1.06 |
| 1 MiB read at depth 1, fio over NBD, p50, ms | 1.97 (2.04) | 1.99 (2.47) | 0.99 |
| 16 KiB reads/s, fio over NBD, depth 8 × 8 | 34,700 (33,800) | 32,800 (25,600) | 1.06 |
| 512 B read at depth 1, p50, ms | 0.158 (0.158) | 0.0727 (0.0748) | 2.17 |
| 4 KiB read at depth 1, p50, ms | 0.0814 (0.0829) | 0.0952 (0.168) | 0.855 |
| 128 KiB read at depth 1, p50, ms | 0.311 (0.332) | 0.582 (0.893) | 0.534 |
| 1 MiB read at depth 1, p50, ms | 1.81 (2.69) | 2.72 (3.74) | 0.665 |
| 8 MiB read at depth 1, p50, ms | 14.7 (16.5) | 17.6 (24.2) | 0.835 |
| 32 MiB read at depth 1, p50, ms | 50.1 (64) | 123 (136) | 0.407 |
| 512 B write at depth 1, p50, ms | 0.106 (0.121) | 0.116 (0.262) | 0.914 |
| 4 KiB write at depth 1, p50, ms | 0.126 (0.129) | 0.142 (0.403) | 0.887 |
| 128 KiB write at depth 1, p50, ms | 0.602 (0.618) | 1.37 (1.53) | 0.439 |
| 1 MiB write at depth 1, p50, ms | 3.72 (3.74) | 6.13 (6.26) | 0.607 |
| 8 MiB write at depth 1, p50, ms | 30.9 (38.8) | 42.7 (44) | 0.724 |
| 32 MiB write at depth 1, p50, ms | 143 (144) | 194 (195) | 0.737 |
| 16,001 B write at any byte offset, p50, ms | 0.145 (0.177) | 0.164 (0.262) | 0.884 |
| 16,001 B writes/s at any byte offset, depth 64 | 38,900 (33,400) | 41,100 (36,400) | 0.946 |
| 16 KiB write to new space, p50, ms | 0.135 (0.172) | 0.139 (0.195) | 0.971 |
| 16 KiB write to new space, p99, ms | 0.241 (0.473) | 0.279 (0.487) | 0.864 |
| 16 KiB write to a chunk that was idle for 12 s, p50, ms | 0.741 (0.815) | 0.958 (1.21) | 0.773 |
| 16 KiB write to a chunk that was idle for 12 s, p99, ms | 1.41 (1.55) | 1.84 (3.47) | 0.766 |

## Rebuild and rolling restart

Measured on an idle 32-core machine at commit `858df38`. One of 12 chunkservers is killed under 6,000 foreground
writes/s, on the reference profile. The 11 that remain have a copy budget of 24 MiB/s each, 264 MiB/s in total.

```sh
bench/rebuild.py --data-gib 12 --copy-mib-s 24 --log-mib 128
```

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Copied, MiB | 3,185 | 3,249 | 3,185 |
| Copy time, s | 14.0 | 13.7 | 12.9 |
| From the loss to full redundancy, with a 5 s rebuild delay, s | 19.0 | 18.7 | 17.9 |
| Budget in use, % | 86 | 90 | 94 |
| In each fifth of the copy time, % | 94, 100, 94, 84, 59 | 97, 100, 99, 95, 59 | 96, 100, 100, 95, 78 |
| Foreground p99 before; during, ms | 0.43; 0.49 | 0.43; 0.55 | 0.43; 0.54 |

`bench/rolling_restart.py` (tmpfs, 400 chunks, 6,000 writes/s) had a longest stall of 66.1, 67.3 and 64.2 ms.

## Resource use over an hour

`bench/soak.py` at commit `a47f227`, on tmpfs and a busy machine: six chunkservers of two shards and 2,048 chunks, while
15,244 writers and 463 volumes came and went. Each figure is the peak of ten minutes, for the largest process of its role.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Chunkserver descriptors | 128 | 123 | 124 | 124 | 124 | 124 |
| Chunkserver memory, MiB | 292 | 292 | 292 | 292 | 292 | 292 |
| Chunkserver disk, MiB | 440 | 444 | 415 | 411 | 414 | 427 |
| Controller descriptors; memory, MiB | 40; 38 | 38; 38 | 37; 37 | 36; 37 | 37; 37 | 38; 37 |
| etcd memory; disk, MiB | 94; 131 | 115; 131 | 115; 131 | 112; 131 | 112; 131 | 123; 132 |

## Method and hardware

A virtual machine that runs nothing else: 32 AMD EPYC vCPUs, Debian 12, one virtual disk. Clients and servers share it and
communicate over loopback. Ceph is Debian's 16.2, with three BlueStore OSDs, three replicas and 64 placement groups;
`bench/suite/ceph_cluster.py` has its configuration.

```sh
make build
options="--repeats 1 --working-set-mib 2048"
bench/run.py $options --profiles memory --duration-s 2.5 --warmup-s 0.6
bench/run.py $options --profiles reference --duration-s 4 --warmup-s 2
bench/run.py $options --profiles disk --duration-s 4 --warmup-s 1
```

The commands ran in turn, three times, on new clusters. Each load ran on Cleat, the baseline and Ceph in turn. The runs of
Cleat alone add `--systems cleat` and `--targets`, and last 1.8 to 5 s.

- **The host was busy.** The vCPUs waited for it for 64, 24 and 53 s in total during the three memory runs, and 86, 108
  and 43 s during the others. T2's p99 was 0.60 ms in the last of those.
- **The runs are short.** Depth-1 loads and the plot run for half of the duration, T4's steps for two thirds, and NBD and
  sizes for a quarter. T1 has 15 samples above its p99.9, so one stall decides a tail, and rare stalls can be missed.
- The prefill writes twice a chunkserver's log space, so the log has wrapped before a measurement.
- Whether the hypervisor makes the virtual disk's flushes durable cannot be checked from the guest.

## Where the comparison is uneven

| | Cleat | Peers | Favors |
| --- | --- | --- | --- |
| Acknowledgment | Two of three replicas | All three | Cleat |
| Waiting | Servers and load generator poll | Servers and fio sleep | Cleat's latency |
| Cores | Four shards a server | Ceph: 16 worker threads an OSD. Vitastor: one | Cleat, in peak rates against Vitastor |
| Failure detection | Default of about 0.5 s | Ceph's default grace period of 20 s, not tuned | Cleat, in T12 paused |
| Version | Current | Ceph 16.2 is old | Cleat |
| Encryption, authentication | TLS | None | Peers |
| Open-loop latency | From the due time | fio: from submission, with at most 60 writes outstanding | Peers, greatly when saturated (T3) |
| Reads | Confirmed with a backup, and verified by the client | Not verified; Ceph's cache can hold the working set | Peers |
| Several clients | One volume each | One shared image | |
| T8 | Both streams share one client | One client each | Peers |

Both Cleat builds use the current load generator. The baseline has no plot, and Vitastor no T12.
