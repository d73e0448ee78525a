# The writer's cache, and dumps in slices

## Problem

Each 8 KiB read was a round trip, so PostgreSQL's scans, VACUUM and recovery were slower than on ext4 over `cleat nbd`. Read-ahead had been [removed](filesystem-speed.md#read-ahead-removed)
because a fenced writer served stale data. The [lease](filesystem-lease.md) that came later makes it safe in user space, where it can be checked after the data is taken.

## Design

The cache is keyed by volume offset, so that the write queue invalidates it in one function, and truncations and reuse need no handling. A write is stored only if it replaces cached data,
so a commit log costs no copy.

## Result

`bench/cold_reads.py mount nbd uncached mount nbd mount nbd`: a default cluster on tmpfs without injected latency, on 12 reserved cores of a busy machine. The file and the table have 320 MiB each,
the mount's cache 256 MiB, and `shared_buffers` 32 MiB. ext4 is on a loop device over `nbdfuse`, because the kernel has no NBD driver.

| Measure | `--cache-size 0`, one run | Mount | ext4 over NBD |
| --- | --- | --- | --- |
| Scan in 8 KiB, MiB/s | 114 | 288, 266, 256 | 655, 576, 541 |
| Scan in 1 MiB, MiB/s | 534 | 854, 738, 684 | 641, 573, 525 |
| PostgreSQL's scan, s | 1.68 | 0.97, 0.93, 1.00 | 0.55, 0.59, 0.65 |
| Crash recovery, s | 3.70 | 2.28, 2.37, 2.38 | 3.03, 3.72, 5.71 |
| VACUUM and checkpoint, s | 13.21 | 5.71, 5.04, 5.53 | 7.28, 9.21, 12.71 |

**Two targets are missed.** The 8 KiB scan has 34 to 37% of the 1 MiB rate, instead of 80%, and PostgreSQL's scan is slower than on ext4. A cached read takes 27 to 31 us, about what
[a FUSE request without I/O](filesystem-speed.md) costs, and the target needs 13. A read without a request needs the kernel's page cache, which [cannot check the lease](filesystem-strict-mount.md).

`bench/file_scans.py` adds the library and readers. Three runs on an idle machine, with the same set-up:

| Interface | 8 KiB, MiB/s | 1 MiB, MiB/s | `fstat`, us |
| --- | --- | --- | --- |
| Mount, writer | 137, 138, 118 | 552, 551, 502 | 1, 1, 1 |
| Library, writer | 375, 460, 300 | 840, 680, 600 | 9, 6, 11 |
| Mount, reader | 45, 44, 39 | 502, 525, 416 | 99, 106, 114 |
| Library, reader | 79, 87, 68 | 657, 659, 577 | 49, 46, 52 |

The library's writer has 45 to 68%. More would need a cache in the calling process, with the lease in shared memory.
A reader's `fstat` is the one journal check that any current read needs. So read-ahead could at most double a reader's 8 KiB scan, to about a quarter of the 1 MiB rate.
The journaled mark below would charge a journal write to the first commit in each log segment for that.

## Not built

| Idea | Why |
| --- | --- |
| Read-ahead on readers | Overwrites are not journaled, so only a volume read shows that data is current. A lease would make the writer wait for readers. A journaled mark for files that are not being overwritten would save one of the two round trips |
| Writing behind with `O_DIRECT` again | Such a write must be visible to every reader ([K300](bugs/k300-direct-write-not-visible.md)) |
| `FUSE_ASYNC_DIO` again, for deep queues | It brings back K199, K241 and K246 |

## Dumps in slices (K317)

A metadata dump was encoded in one step, and the journal then waited until it was written. A copy-on-write snapshot would have to copy a whole directory at its first change. Instead a cursor
emits 8 KiB at a time, and changes behind it are appended to its output. That is an ordinary sequence of journal entries, so the format is unchanged. The old journal takes appends until the last entry,
whose commit costs three writes in series.

`AppendsAreSyncedDuringDump` and `MetadataDumperTest` check it. Commit latency beside a dump of 730,000 files has not been measured again. A reader still loads each new dump without serving calls.

A listing also copied a whole directory in one step (K430). It now advances by name, 512 entries at a time, and is freed in such slices. It keeps the entries that it has passed, so `seekdir` stays exact.
It ends at the greatest name of its start, or a caller that renames each entry would meet them all again. Commit latency beside it was not measured.
