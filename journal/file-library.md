# The file library

PolarDB's processes must share one writer, and a mount adds the kernel's request path to every commit.
[The README](../src/file_service/README.md) has the rules of the result.

## Options

Only the chosen designs were built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who serves the library | A daemon of its own | A mount: its kernel caches names and sizes, which the library's changes would make stale |
| How the daemon notices a request | One byte on the channel's socket, which also reports death | Polling all rings: that saves a system call, but could start a dead process's request after its successor's |
| Files after `fork` | The child reopens them with a signed capability | Shared channels: a child would keep its dead parent's files open |
| Who promotes | The database, by a mount or remount for writing | The service at its start: a restart would fence the new primary |

[K440 to K442](bugs/k440-requests-of-killed-process.md) were wrong guesses of the first version.

## The cost of a commit

`cleat-file-commit`, reference profile, alternating runs on 12 cores of a busy machine. The figures are each run's p50 in µs.

| Load | Volume | File |
| --- | --- | --- |
| 4 KiB, no pause | 234, 236, 230, 233, 230 | 235, 236, 234, 244, 238 |
| 16 KiB, no pause | 267, 270, 278 | 284, 278, 288 |
| 4 KiB, `--interval-us 1000` | 522, 499, 336 | 723, 333, 358 |
| 4 KiB, `--interval-us 30000` | 2,204, 2,197 | 2,446, 2,364 |

The target of 20 µs holds for commits without a pause. At 1 ms the noise hides the difference.
A light load missed it by about 200 µs, because a channel that had been idle for 20 ms did not poll. That rule is deleted. On an idle machine, in alternating runs, the file's p50 less the volume's was:

| Load | With the rule, µs | Without, µs |
| --- | --- | --- |
| `--interval-us 30000 --commit-count 100` | 218, 166, 99 | -31, 28, 65 |
| No pause, which the rule did not affect | 22, 14, 31 | 27, 0, 13 |

So 20 µs is not met in every run. The slowest of the 100 file commits took 1.7, 1.2 and 1.3 ms before, and 0.9, 3.0 and 2.8 ms after; the volume's took 1.1 to 2.6 ms.
A lightly loaded caller now uses its core while it waits, as in the volume API.

T16 was missed [at first](files-beside-bursts.md). On an idle machine, with `--working-set-mib 256`, the library's commit p99 was 1.36, 1.19 and 1.01 ms, with 0.0 context switches for each write on its side.
Earlier, on a busy machine, in three runs of 5 s (`bench/compare.py --workload t16 --volumes 1 --chunks 12 --rates 0`), the commit p99 was
36, 31 and 30 ms with `--interface file_library`, and then 11, 10 and 10 ms with `c_api`. The generator itself was 6 to 9 ms late.
The library's side made over 70 context switches for each write, against 2 to 5. Those are the generator's own: its log thread spins on `sched_yield`, which switches on a busy machine.
In another run with 88 for each write, that thread made 488,487 involuntary switches and the generating thread 93,424. No thread of the generator made over 604 voluntary ones.

## PolarDB

Unmodified PolarDB for PostgreSQL 15 ran one primary and five read-only nodes on one busy machine, with the cluster on tmpfs and polling off.
pgbench had scale 5 and 8 clients, with `shared_buffers = 32MB`. Each read-only node checked that the four tables' sums agree,
once or twice during each load and again after it. Every check passed.

| | `libpfsd` (loads of 15 s) | Mounts with `file-dio://` (8 s) |
| --- | --- | --- |
| Transactions/s: no faults; chunkservers killed; 3,000 IOPS | 1,111; 733; 197 | 576; 870; 201 |
| Chunkservers killed | 2 | 1 |
| Storage's part of 20 promotions, half beside a killed and half beside a paused writer | 0.257 to 0.271 s | 0.278 to 0.314 s |
| The whole promotion | 0.35 to 0.54 s | 0.36 to 0.52 s |
| Acknowledged commits lost | 0 of 63,320 | 0 of 59,691 |

The two columns are single runs of different builds, so their rates do not compare the interfaces.
The library's runs, here and above, preceded the writer's cache. The other read-only nodes were set up again after each promotion.

A read-only node needed 10 to 25 s for one check of 500,000 rows under load. That was not profiled.

### Release 0.3.0

PolarDB 15.20.5 ran again at `89ee84c9`, on a busy machine, with the default cluster on tmpfs. pgbench had scale 2 and 8 clients, and each load took 15 s. The five read-only nodes compared the four sums in a loop.
After each load, all six nodes had equal sums, and the history had grown by pgbench's count. Four clients inserted rows until each promotion. A paused primary was resumed afterwards, and had to fail a commit.

| | `libpfsd` | Mounts with `file-dio://` |
| --- | --- | --- |
| Transactions/s: no faults; two chunkservers killed in turn; 3,000 IOPS | 397; 338; 173 | 360; 382; 139 |
| Checks during the loads, all of which passed | 2,254 | 617 |
| Storage's part of 20 promotions, half beside a killed and half beside a paused writer | 0.258 to 0.281 s | 0.277 to 0.310 s |
| Until the new primary accepted connections | 0.44 to 0.69 s | 0.36 to 0.46 s |
| Acknowledged commits lost | 0 of 12,321 | 0 of 12,594 |

An earlier build passed the same runs, with at most 0.339 s for storage. The other read-only nodes were set up again after each promotion.
`pg_ctl promote` can return about 25 ms before PolarDB accepts connections.

### Buffered I/O

PolarDB 17 ran with `file://` on six mounts of a busy machine, with scale 2 and `shared_buffers = 16MB`. The writer's mount started in write-behind, and wrote through once a read-only node had opened its files.
Each load of 15 s ran once. No promotion was run in this mode.

| | No faults | One chunkserver killed | Then 3,000 IOPS |
| --- | --- | --- | --- |
| Transactions/s | 993 | 883 | 142 |
| Checks of the sums on five read-only nodes during the load, all of which passed | 140 | 133 | 15 |

After each load, all six nodes had the same sums and row count.

## RocksDB

`test_rocksdb_read_only_instance_outlives_compaction` holds a read-only instance in a scan while the writer compacts its table away. Release 0.2.0 fails it with `ESTALE`. Secondary instances were not run.
