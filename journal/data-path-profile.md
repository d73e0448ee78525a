# Where a chunkserver's CPU goes

## Problem

A write may use 75 us of server CPU over its three replicas. This entry profiles the parts that
belong to `src/io`. [roofline.md](roofline.md) has the later profile and changes.

Set-up: `cleat dev up --shards 1` on tmpfs, `cleat bench --workload t6 --working-set 512MiB`, and
`perf record -g` on the three chunkservers. The 32-core VM had a load average of 50 to 80 from other
work, so rates varied by a factor of two between identical runs. Shares of the profile were stable.

| Part | Share before any change |
| --- | --- |
| Replication, store and coroutines | 22% |
| io-wq workers (checkpoint writes), and `io_uring_enter`, which mostly wakes them | 19% |
| `malloc` and `free` | 12% |
| `send` and `recv` | 12% |
| Log writes and image reads on tmpfs | 9% |
| Spinning | 7% |
| `memmove` | 5% |
| AES-GCM | 4% |
| CRC32C | 4% |
| Event loop, timers and framing | 4% |

## The allocator

mimalloc reduces `malloc` and `free` from 12.4% to 6.2%, and the resident memory after the run from
about 100 MiB to about 72 MiB. The `cleat` program links it. tcmalloc could not be told apart from it
in the noise. libcleat does not link it: the allocator is the application's choice.

## Checkpoint writes on tmpfs: worker threads or the loop

Half of the io-wq share is wake-ups and context switches, not copying. Commit f29c20d copies background
overwrites on the loop, as bulk slices, and leaves only writes to holes to the workers (a write to a
new page had a p99.9 of 286 us). Commit 9c8efac removes it. Two series of three alternating runs:

| | Workers | On the loop |
| --- | --- | --- |
| Server CPU for each write at peak (t6), us | 227, 174, 186; 206, 191, 197 | 158, 199, 159; 154, 134, 184 |
| p99 at 6,000/s (t1), ms | 3.8, 0.58, 0.81; 0.44, 6.3, 7.0 | 1.1, 2.2, 5.7; 0.66, 5.6, 10.3 |

The first series ran at `nice -15`. The loop saves about a fifth of the CPU at peak. Its p99 was
worse in four of six pairs, including the three with the lowest p99, and the p99 is the number that
matters most, so the workers stay. The evidence is weak, because other work dominated the tail: this
deserves a second measurement on an idle machine. It does not affect real disks.
The second measurement reversed the choice: see `disk-submission.md`.

## Congestion control

The VM's default is BBR, which paces with timers, so I expected Reno to be faster on loopback. In
three alternating runs each, of `cleat-floor` and of the cluster, there was no difference beyond the
noise. Cleat kept the system's setting until a later comparison ([roofline.md](roofline.md)).
