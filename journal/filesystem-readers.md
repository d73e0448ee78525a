# Read-only database nodes and promotion

## Problem

PolarDB's read-only nodes open tables with `O_RDWR`, which the kernel refused on a mount with `ro`. Its promotion needs the same descriptors to become writable. RocksDB's
readers got `ESTALE` when a compaction deleted a file. Admitting the opens alone would give stale rows with `file://`, whose primary expects a returned, unsynced write to be visible.
[The rules](../src/fs/README.md#rules-for-sharing) are F2 to F4. The rejected options were judged by reasoning, and not built.

## From a reader to the writer

| Option | Result |
| --- | --- |
| An area of the volume that readers write | Rejected: a volume has one writer, and a reader's credential cannot write |
| A connection to the writer | Rejected: clients listen on no port |
| The reports of use | Rejected: they also carry a writer's witness reports, which would then change their timing |
| Opaque states in the leader's memory | Chosen. A writer makes one call a second, and a reader one every 5 s. The load of 4,000 such volumes is not measured |

The leader may fail or forget, so both uses keep their safety in the journal, and take only liveness from it.

## Deleted files

Keeping every deleted file for a fixed time is simpler, but RocksDB keeps files open without limit. Keeping a private copy of the inode on the reader would need a new record for the
reuse of its space. So the writer leaves the orphan in the metadata, which changes no format, and survives a change of the writer.

## Unsynced writes

| Option | Result |
| --- | --- |
| Always write through | Rejected: small appends take [20 times as long](filesystem-syncfs.md), on volumes without readers too |
| Write through beside any reader | Rejected: a backup would slow the database |
| Refuse `O_RDWR` without `O_DIRECT` | Rejected: `file://` would not run, and a replica's flags say nothing of its primary's |
| A lease on write-behind | Rejected: under a volume limit, returned writes can outlast any lease |
| A journaled flag, which a reader with `O_RDWR` asks the writer to clear | Chosen. Its cost is a refused open after a writer has died with the flag set, until the next writer or a promotion |

The flag was the parity of a counter in a field that 0.2.0 preserves. A plain bit would not do: a read fetches its data before the journal, and would miss a whole period of write-behind between the two.
At first, zero meant write-through, and an independent test (model-run) got stale reads beside a writer of 0.2.0. Counting zero as set still missed such a writer after a newer one (K431).
So the flag is now the epoch of the writer that has cleared it, and the counter only counts. Read responses already carried the last fence's epoch, in 0.2.0 too, so no request was added.
The cost: a reader with `O_RDWR` waits from a new writer's fence to its first journal entry, at least the lease of 250 ms. After a failed open or a metadata restore, that lasts until the next writer.
The first version refused such a reader after 5 s, its opens included. The outside check then failed after a restore, where a node opens its files and is promoted next. Now the open succeeds, and answers wait.
Rejected: a new format version would also exclude the readers of 0.2.0. An orphan as the flag, which 0.2.0 deletes at its open, would leave a window, because that deletion is not awaited.

## Promotion

The kernel must list a reader as `rw`, so a remount cannot be the signal; `cleat promote` is an `ioctl` on the mount point. Three things in the kernel outlive the change:

| State | Handling |
| --- | --- |
| Its size of a file, at which it appends without a request | Open files are made exact first. Any other needs a new attribute reply before its next open |
| Passthrough, which all opens of an inode must share | Writes to the backing file are served too. Later opens name it, but override it with `FOPEN_DIRECT_IO`. So do write-only opens, because an append to that file would start at 2 PiB. Extending that to `O_RDWR` with `O_APPEND` gave `sendfile` a false end of file, so those appends fail |
| `ENOSYS` for `FUSE_FLUSH`, after which it sends none | A reader now answers each, or `close` would sync nothing after a promotion |

Those appends are K432. Serving them at the real end was rejected after reading Linux's `fuse_passthrough_end_write`: the kernel would set both the descriptor's position and the file's size to over 2 PiB,
so `ftell` would be silently wrong. A fix needs one backing file for each inode, whose size follows the file's after a promotion. That was not built.

Twenty promotions in a row, beside killed and paused writers in turn, took 0.30 to 0.35 s each and kept every append (one file, a default cluster on tmpfs, a busy machine). The lease takes 0.25 s of that.

A review found that F3 blocked its own remedy: a reader that refused calls beside a dead writer also refused the open of its root, and so `cleat promote`. The root is now exempt. The outside check later found the same in the file daemon's promotion (K520).

**Tests.** `mount_test.cc`, `MatchesReferenceWithCacheAndPromotions` and `test_filesystem_promotion.py`.
