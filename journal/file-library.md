# A file library with no kernel in its path

**Problem.** A mount adds a FUSE round trip to each call. A database such as PolarDB also has many forked processes, and a volume has only one writer.

**Decision.** One daemon, `cleat files`, runs the same `src/fs` as a mount. Processes reach it through rings in shared memory, and a Unix socket
wakes either side and reports its death. `libpfsd` is a second thin interface over the same client. [The rules](../src/file_service/README.md) are beside the code.
No other design is recorded as measured.

## The cost of a commit

Blocking writes to a volume and to a file, in alternating runs on a busy machine. The p50 in µs:

| Load | Volume | File |
| --- | --- | --- |
| Back to back, default size | 234, 236, 230, 233, 230 | 235, 236, 234, 244, 238 |
| Back to back, 16 KiB | 267, 270, 278 | 284, 278, 288 |
| One every 1 ms | 522, 499, 336 | 723, 333, 358 |
| One every 30 ms | 2,204, 2,197 | 2,446, 2,364 |

Back to back, the library adds at most 17 µs, against a target of 20. The paced runs are mostly noise, but suggest about 200 µs when both sides sleep.
[On an idle machine](figures-of-0.3.0.md), one database's commit p99 was 1.04 and 1.35 ms, which misses the target of 0.8.

## PolarDB

Unmodified PolarDB for PostgreSQL 15 ran a primary and five read-only nodes, once through `libpfsd` and once through mounts, on tmpfs on a busy machine.
pgbench ran without faults, while chunkservers were killed, and under a limit of 3,000 IOPS, for 15 s each (8 s through mounts). The balances agreed on every node,
though each read-only node was checked only a few times. Twenty promotions followed, beside writers that were killed or paused in turn.

| Interface | Storage's part of a promotion | Acknowledged commits | Lost |
| --- | --- | --- | --- |
| `libpfsd` | 0.26 to 0.27 s | 63,320 | 0 |
| Mounts | 0.28 to 0.31 s | 59,691 | 0 |

## Failures

An independent test (model-run) found [a lost write, a false sync and a promise that was too wide](bugs/k440-requests-of-killed-process.md).
