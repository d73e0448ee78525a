# Secondary figures of release 0.2.0

The manual of 0.2.0 published these beside the figures that [Performance](../docs/performance.md) still has. They are kept here
as the record of those runs. [bench/README.md](../bench/README.md) has the methods. "Floor" is what is now called the roofline.

## Missed targets

| Measure | Result; target | Distance from the floor | Cause |
| --- | --- | --- | --- |
| Commit p99 on a disk at 2,000 writes/s | 23; 1 ms | 35 times; 2.4 in the short runs | Unknown for the long runs. Writes queue behind flushes on this disk, which serves one request at a time |
| Its cores | 3.1; 3 | | Each chunkserver polls on one core, and has other threads |
| At 6,000 writes/s | 6.7 s; 1.5 ms | The floor misses it too | The disk is saturated, and the busiest volume's commits queue |
| Commit p99 on a disk through NBD; a mount | 11; 5.7 ms. A third of the best peer's | About 17; 9 times the mix's floor | Not isolated in these runs. The journal has the attempts |
| Commit p99; p99.9 on the reference profile | 1.1; 2.3 ms. 0.5; 1 ms | About 5 times one write's 0.23 ms | One thread owns a disk, so requests queue for it |
| Writes/s under 1 ms, 8 volumes; one | 25,000; 20,000. 60,000; 30,000 | Not measured | The same |
| Peak writes/s, emulated memory; disk | 49,400; 13,900. 100,000; 20,000 | 18%; 48% of bare logs | The same thread; on the disk, flushes and checkpoints |
| p99 beside a flood, a slow disk and a rebuild | 39, 0.98 and 1.3 ms; 1 ms in every run | 40, 1 and 1.3 times the undisturbed p99 | The scheduler's journal |

One write's 0.23 ms and the bare logs' peak are from earlier runs. On the disk, three replicas share that peak.
Not measured on this code: the gateways on the reference profile, latency at depth 1, peak reads, and memory with 4 TB stored.

## Databases on a mount

Median (range) of three runs at commit `85e2e4a`, on an idle virtual machine with 32 cores and one virtual disk:

| Database | Workload | Storage | Transactions/s | p99, ms | Cleat's rate ÷ this |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL | OLTP | cleat | 6,396 (5,500 to 6,413) | 7.3 (7.2 to 8.9) |  |
| PostgreSQL | OLTP | local | 8,239 (8,157 to 8,541) | 5.0 (4.8 to 5.2) | 0.75 (0.67 to 0.78) |
| PostgreSQL | OLTP | ceph | 1,210 (1,091 to 1,346) | 45.8 (38.6 to 50.2) | 4.76 (4.55 to 5.86) |
| PostgreSQL | commit | cleat | 14,087 (13,262 to 14,792) | 1.9 (1.8 to 2.0) |  |
| PostgreSQL | commit | local | 22,660 (22,624 to 23,977) | 1.2 (1.1 to 1.2) | 0.59 (0.59 to 0.65) |
| PostgreSQL | commit | ceph | 2,127 (2,002 to 2,833) | 12.1 (8.7 to 13.7) | 6.62 (5.22 to 6.62) |
| MariaDB | OLTP | cleat | 8,889 (8,197 to 9,089) | 3.0 (2.9 to 3.4) |  |
| MariaDB | OLTP | local | 11,666 (10,939 to 11,730) | 2.1 (2.1 to 2.4) | 0.76 (0.75 to 0.78) |
| MariaDB | OLTP | ceph | 1,834 (1,821 to 1,940) | 23.9 (19.6 to 24.8) | 4.58 (4.47 to 4.99) |
| MariaDB | commit | cleat | 13,285 (13,081 to 13,956) | 1.9 (1.8 to 2.0) |  |
| MariaDB | commit | local | 21,371 (20,934 to 23,785) | 1.4 (1.2 to 1.4) | 0.62 (0.56 to 0.65) |
| MariaDB | commit | ceph | 2,658 (2,370 to 2,690) | 9.7 (9.1 to 11.4) | 5.25 (4.86 to 5.61) |

## Single operations on a mount

`bench/filesystem_load.py` times reads, writes, syncs, creation and `stat` on a mount, beside the same
requests through the C API. A database's commit is two requests to the mount and one volume write.
One run at commit `895838b`, on tmpfs and 14 reserved cores of a machine that was otherwise busy:

| Operation | Mount, µs | C API, µs |
| --- | --- | --- |
| Sequential read, 8 KiB; 1 MiB | 130; 2,981 | 65; 4,371 |
| Random read, 8 KiB; 1 MiB | 131; 2,431 | 61; 4,427 |
| Overwrite and sync, 8 KiB | 94 | 90 |
| Commit 1 KiB in a page of 8 KiB | 104 | 86 |
| Append and sync, 8 KiB | 203 | 89 |
| Append, 8 KiB; 1 MiB; 1 MiB of zeros | 38; 2,467; 361 | 88; 4,224; 3,587 |
| Create 4 KiB; with a sync | 134; 384 | |
| `stat`; open and read 4 KiB; delete | 40; 477; 58 | |

## The cost of a write in the store

A random 16 KiB write costs each replica:

| | Disk writes | Bytes | Flushes |
| --- | --- | --- | --- |
| Log, alone in its batch | 1 | 20 KiB | 1 |
| Log, in a full batch | 0.11 | 16.4 KiB | 0.11 |
| Image, with a cached table | 1 to 1.2 | 16 to 23 KiB | One or two for each checkpoint |

If the table page is not cached, the checkpoint also reads it and writes it alone. On a disk with a
volatile cache and no FUA, a durable write is a write followed by a flush.

Release 0.1.0, with four shards and 400 chunks, peaked at 601 MiB resident with its table caches full.
That run stored about 2.5 GiB, scattered over 4,000 GiB so that each shard had 2.4 times more
table pages than it can cache. 4 TB of data has not been stored.

## Failover to a lagging survivor

The longest wait of a request to one chunk, on tmpfs and 8 cores, with at most 256 writes of 16 KiB open. Each figure is the worst of
one to four runs:

| The survivor | Primary killed: writes; reads | Other backup killed: writes; reads |
| --- | --- | --- |
| Has missed 10 GiB, the whole chunk, and has just restarted; 6,000 writes/s | 0.51 s; 0.49 s | 0.45 s; 0.04 s |
| Has a 200 ms disk; 3,000 writes/s | 3.9 s; 1.4 s | 1.9 s; 0.03 s |

```sh
bench/catch_up.py --miss-prefill --data-mib 10238 --rate 6000 --lag-s 1 --kill primary   # Or backup
bench/catch_up.py --slow-disk 200ms --data-mib 1024 --rate 3000 --lag-s 10 --kill primary
```

A slow survivor's disk is part of every write quorum, so writes that arrive faster than it takes them queue for longer, as
in the second row. If its log is full, they also wait for its checkpoints.

A survivor that is still starting must first read its log. With a 20 ms disk and a missed flood, the stall was at most 3.0 s in
4 faults (`tests/fault/run_check.py --scenarios restart_nodes_beside_slow_backup`).



## A fleet on one machine

The figures in this section and the next are from one run of each command on an otherwise idle 32-core machine.

| Resource | Idle | Under load |
| --- | --- | --- |
| Leader CPU (target: under 10% of a core) | 5.1% | 6.7% |
| Heartbeats a second; etcd writes (target: none) | 604; none | 600; none |
| Leader memory; sockets | 140 MiB; 650 | 218 MiB; 12,650 |
| Chunkserver CPU, mean | 1.1% of a core | 2.6% |
| Chunkserver memory; sockets (highest of 30) | 68 MiB; 131 | 72 MiB; 323 |
| TCP segments a second, whole fleet | 295,000 | 433,000 |

| Operation or fault | Result | Target |
| --- | --- | --- |
| Create a 40 TiB volume | 0.4 s | 2 s: met |
| Open it for writing, from a new client | 1.1 s | 2 s: met |
| Create the other 3,999 volumes | 35 s | |
| `cleat status` | 0.05 s | |
| Cold start of every process, until healthy | 11 s; one new epoch for each chunk | |
| Controller leader killed; paused; partitioned | No lease lost, no epoch changed. Longest request 0.10; 0.05; 0.06 s | No loss and no stall: met |
| etcd leader killed; paused; partitioned | The same. Longest request 0.04; 0.06; 0.04 s | |
| One rack paused: until each of its 8,000 chunks has taken a write | 1.6 s | 3 s: met |
| End of an outage: until the last stalled write completes | 3.5 s; no epoch changed | 5 s: met for the chunks being written, not shown for all |
| The same: until `cleat status` reports health; until the last stalled read completes | 7.5 s; 8.0 s | |
| Every client restarts: until all handles are open | 33 s | |

- The last two rows include tens of thousands of TLS handshakes. About 375 emulated clients share one
  handshake thread, and `cleat status` queues with the clients at the controller.
- 1,286 of the 80,000 new chunks needed a second epoch. In smaller runs that happened when all
  chunkservers made their first connections at once, on shared cores, and a recovery timed out.
- The machine allowed 20,000 descriptors for each process, so 24,000 separate clients were not run.

## The controller against stubs

`bench/control_plane.py --nodes 1000 --chunks 1000000` runs real controllers and etcd against stub
chunkservers, in plaintext. The stubs store nothing and report a grant as serving at once.

| 1,000 nodes, 4,000 volumes, 1,000,000 chunks | |
| --- | --- |
| Steady state: leader CPU; etcd writes | 2.5% of a core; none |
| Memory: leader; standby | 503 MiB; 334 MiB |
| Create a 40 TiB volume; all other volumes | 0.2 s; 73 s |
| `cleat status` | 0.03 s |
| Leader killed: longest gap between renewals (a lease lasts 9.5 s); epochs changed | 4.8 s; none |
| All controllers restarted: until every lease is renewed (target: 5 s); until healthy | 2.9 s; 5.0 s |
| One rack lost: until every chunk has a primary, without the chunks' own recovery | 1.5 s |

The restart takes longer on a busy machine: 4.3 to 6.5 s until every lease is renewed, on 14 cores.

## Overload

**Under overload, commit `134136a` completes 49 to 78% of what release 0.1.0 does.** Most of the loss is in the client: at 4,600 writes/s,
the same servers completed about 3,500 for the release's client and 2,500 for this one. Six machines of four cores and 780 chunks,
one run of 30 s each, with `bench/machines.py load --rate RATE --duration-s 30`:

| Offered writes/s a machine | Completed | New epochs | Release 0.1.0: completed | New epochs |
| --- | --- | --- | --- | --- |
| 2,300, about the peak | 1,789 | 3 | 2,307 | 0 |
| 4,600 | 2,272 | 1 | 3,675 | 0 |
| 9,200 | 1,875 | 0 | 3,823 | 8 |

No read was wrong, and a light client waited for at most 1.8 s. [The journal](outside-check.md#overload-on-separate-machines) has the other runs.
