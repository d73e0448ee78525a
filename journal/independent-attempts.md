# Independent attempts to break the fixes of 0.4.0

Three independent tests (model-run) tried the fixes on real processes, at `f1fce404`: one of the core, one of the operator's tools, and one of the clients.
The files in `bugs/` have what they found. This one has what held. Their scripts are not in the repository, except those that found a bug.

## Core

| Subject | Attempt | Result |
| --- | --- | --- |
| Every promise but those of latency | 36 recorded histories: 734,700 writes, 674,845 reads, 4,992 snapshots, 340 clones and 1,151 imports. 1,051 kills, 65 power losses, 73 pauses, 191 partitions, 57 rollbacks, 89 forced recoveries, 17 restores, clock faults, and wiped, full, corrupted and unreadable disks | No violation. Two rounds ended early, at documented waits |
| K1254, K1211 | 122 crashes of a primary whose large records a cut had passed | No violation. 38 probes waited, as in K651. The logs do not show which merges ran twice |
| K1310, K1083 | 32 rounds against an exact model, with 336 restores and 425 kills during commands | K1321, K1322 |
| K1086, K1193 | Elections beside paused controllers | K1320 |
| K1290 | 300 opens beside a paused etcd member or leader | At most 4.4 s |
| K1305 | 64 revocations by root and by the directory's owner | All were listed |
| K1205 | Brief read errors | No violation, but the logs do not show that the new check ran |

## Commands and recovery

| Subject | Attempt | Result |
| --- | --- | --- |
| K612, K660, K665 to K667, K672 | 285 imports with kills, pauses, takeovers, truncations, changes of leader and restores. `mkfs` of each clone | K1364 |
| K661 | A failover during the fence | K1365 |
| K662, K664, K668 | 1,449 commands, 756 of them of 0.3.0, under 104 faults of the leader. Killed commands of a writer | K1366 |
| K663 | 40 races of exports and backups for one name, on a nearly full disk | Held |
| K669, K670 | 16 rounds of cancelled promotions, and a reused name | Held |
| K671 | About 45 imports that fill the disks, each with a kill | Held |
| K680 to K682, K688 | 12 forced recoveries with snapshots and clones, beside a killed or paused leader, command or source | Held |
| K684 to K687 | 7 variants of the last good copy, 12 exports of killed nodes, an unreadable disk, and damage under a snapshot | Held |
| K690 to K693 | 24 faults beside `status --check`; the status and `/readyz` across changes of leader | Held |
| K683, K689 | Only the existing tests, on chunkservers of 0.3.0 | K689 fails there, as its file says |
| K1089 | 5 refused or killed recoveries, and 11 restores. No replica had lost its record | Held |
| K1230, K1233 | 11 variants, a repeated restore, and a killed command | K1360, K1361 |
| K1231, K1232 | PEM files, read-only directories, root's commands, and a replaced directory | K1362, K1363, K1367 |

## Files

| Subject | Attempt | Result |
| --- | --- | --- |
| K720 | 90 io_uring writes after `fcntl(O_DIRECT)`, on Linux 6.1 and 6.12 with the guard | All were refused |
| K721, K730 | 26,000 checks of modes and sizes beside refused changes and a promotion | K1343, K1345, K1346 |
| K722, K731 | 75 kills of hidden callers, and 5 of containers, with the guard | Held |
| K723, K729 | 4,894 large reads beside appends and truncations | Held |
| K724, K727 | 9,200 cancellations of threads. Not `lseek` after a partition, nor the block API | Held |
| K725 | Four TLS credentials behind one proxy. Not the paused mount | Held |
| K726 | 8 stops of the file daemon beside 12 threads | Held |
| K728, K737, K738 | 12 snapshots, with `O_RDWR`, `rsync` and SQLite | Held |
| K732 | 315,000 truncations on full disks, with 22 promotions and 21 kills | Held |
| K733, K739 | 24 calls of the mount helper; closed terminals | Held |
| K734 to K736 | Changes by path beside a backlog, removed directories, and deleted open files | K1340, K1342, K1344, K1347 |
| Any call | 330,000 random calls compared with tmpfs, across 145 promotions | Only the documented `ESTALE` differed |
| NBD | 70 kills on full disks | No wrong read. One request took 38 s, which is not traced (K886) |

Not tried: the systemd units, the databases other than SQLite, and clients of 0.3.0 beside new ones.

## The fixes of those finds

Three further independent tests (model-run) tried the fixes, up to `b21cb70e`. Ten of their thirteen finds were regressions.

| Subject | Attempt | Result |
| --- | --- | --- |
| K1124, K1261 | 17 runs against a model, with about 640 crashes, on full ext4, XFS and btrfs. 16 copies from damaged sources | Held. K1260's read error was not tried |
| K1292 | 15,000 overlapping writes through changes of the limit and 23 kills, and ten scenarios of latency | K1430, K1431 |
| K1306, K1340, K1342, K1344, K1347 | 17,663 operations beside paused chunkservers, full clusters, and 15 promotions with deleted files | Held |
| K1341, K1345, K1346 | Children's mounts, 100 promotions with moved directories, and stops | K1440 to K1445 |
| K8, K1089, K1360, K1361 | 13 random recoveries with restores, and rehearsals | K1450 |
| K1364 to K1366 | 171 imports, and a writer's commands beside refused ones | K1451 |
| K1320 to K1322, K1367 | Slow elections, a controller of 0.3.0, and 21 rotations | K1452 to K1454 |
| K1224, K1262, K1343 | Only read | |

A last one tried the fixes of those regressions, at `879419fd`, and found K1460 and K1461. 44,900 overlapping writes under limits matched a model, and 312 promotions with moved directories and 55 stops held.
It only read K1410 and K1450 to K1454, and ran their reproductions once.

## Leads that nobody has tried

- A listing by `force-recover` rewrites the `.recovery` file without a lock, so it may overwrite a concurrent recovery's record.
- `cleat promote` took 9 to 16 s in 5 of 38 promotions, beside refused renames on the reader. That is probably K1440.
- Administrators' commands on one volume may starve each other, as in K1451.
- With both survivors damaged, the status said that a wiped and replaced node may have the last good copy.
- A reader's mount through a discard of the whole volume and a full import of an earlier snapshot. By reading, its journal diverges as in K683.
- A leader that dies between storing `recovered_chunks` and changing the chunk, followed by a restore.
- `getcwd` may give `ENOENT` on a promoted mount, if the previous writer renamed the directory within its parent.
