# Stale answers and locks on mounts

## Problem

An idle, fenced writer answered names and attributes from memory without a bound, and its kernel for 1 s more.
A reader served `sendfile` from pages that a mapping had loaded, and told the two apart by reading
`/proc/TID/syscall`. Locks were the kernel's, so SQLite got its lock on a reader, and returned a wrong sum.

## The writer

| Option | Result |
| --- | --- |
| Confirm the epoch for each answer | Needs no clock, but kernel timeouts of zero: each path component, `fstat` and `SEEK_END` becomes a request and a volume read. Cached pages have no such hook at all |
| A lease that each later open waits out | Chosen |

Three alternating runs on tmpfs, on a machine with twice as many runnable threads as cores. pgbench had 4 clients
and scale 4, for 2 s. Times are medians in us. The confirming build is the lease with a duration of zero.

| Measure | Before | Lease | Confirm each answer |
| --- | --- | --- | --- |
| pgbench, select-only transactions/s | 26,304, 41,953, 32,664 | 20,759, 28,511, 27,528 | 3,714, 2,915, 3,210 |
| pgbench, TPC-B-like | 2,359, 1,889, 2,048 | 2,054, 2,359, 1,806 | 1,022, 560, 693 |
| `SEEK_END` | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.6 | 110, 120, 107 |
| `open` and `close` | 47, 26, 14 | 23, 22, 110 | 449, 586, 458 |
| `fcntl` lock | 0.9, 0.9, 0.9 | 8, 8, 52 | 93, 146, 93 |
| Overwrite and `fdatasync` | 125, 177, 169 | 80, 111, 225 | 83, 175, 112 |

The lease seemed to slow the select-only load. Five more pairs, in the other order, did not show that: 26,000 to
43,000 before and 26,000 to 42,000 with it. A difference of 20% would be within this noise.

The lease is 250 ms, because it is added to every move of a database. The holder counts 225 ms from the start of its
read, and gives the kernel what remains, less 60 ms. Writes and syncs do not use it. A read that takes longer
than the lease still confirms the calls that preceded it, so a slow link degrades to the first option.

FUSE timeouts are relative, so a mount that is paused between computing one and sending it would extend its
lease. It checks again after the reply, and invalidates the attributes of the inode and its parent. That also
stops the use of the name, because `default_permissions` needs the parent's mode, and unlike the notification
for a name it takes no lock.

## Pages of a paused or dead mount

The mount dropped its own pages, so after `SIGSTOP`, `SIGKILL` or even `SIGTERM`, open files and mappings kept them for ever.
In the source of Linux 6.12.124, nothing makes the kernel ask or fail:

| Candidate | Why not |
| --- | --- |
| Attribute timeouts, `FUSE_AUTO_INVAL_DATA` | Only `fuse_cache_read_iter` looks at them. Faults and `filemap_splice_read` take any valid page, and a mapped one needs no fault |
| The end of the connection | `fuse_abort_conn` ends requests, and touches no page |
| `FOPEN_DIRECT_IO` | `fuse_file_mmap` gives a private mapping to `generic_file_mmap` |
| A size of zero | Needs a reply, and a splice would report the end of the file |

So a second process sends `FUSE_NOTIFY_INVAL_INODE`. The mount tells it the lease and each inode before it answers a read for
the cache. Those pages are locked until the answer, so a drop cannot come too early.

**Locked pages.** `invalidate_inode_pages2_range` goes through a range in order and waits for each lock, and a paused mount
leaves the pages of every new fault locked. One such page kept all later ones cached.

| Option | Verdict |
| --- | --- |
| The watchdog fails the pending reads | A stall of 200 ms would kill programs with `SIGBUS`, although nobody was fenced |
| Drop only the ranges that the mount filled | `open`, `mmap` and reclaim evict pages unseen, and a refill locks them again |
| **A notification that runs for 1 ms is repeated for 16 parts of its range, each in a thread** | Chosen. It needs no knowledge of locks. Only threads of locked pages and of their enclosing ranges stay blocked |

**The end of the mount.** The watchdog has a cloned descriptor, so `fuse_dev_release` fails the requests that the mount had received.
The watchdog fails the others with `ENOTCONN` until its notifications have returned, and its exit aborts the connection.

**What cannot be closed.**

- Only a running process can send the notification, so pausing or killing both leaves the pages. If the watchdog is killed while
  it waits for a page of a paused mount, its thread keeps the connection open until `umount -f`.
- A dirty page of an `-shm` file is unmapped at once, but `fuse_launder_folio` then waits for the mount to take it. The page stays valid
  meanwhile, and `filemap_read` takes no lock for a valid page. Its bytes are this machine's own.
- A mount that is paused between its message and its answer gives that answer later. The blocked notification drops the page
  right afterwards, but a thread that waits for the same page can be first.

## The reader

It refuses every read for the page cache, which removes the system call check, the expiry of pages, and the
need for ptrace access. Two things relied on pages:

- A direct read that ends before the kernel's size continues through the cache. `FUSE_AUTO_INVAL_DATA` now makes the
  kernel ask for the size first. A truncation between the two requests can give `EINVAL`.
- Raising the size stored the file's last byte, which is a valid page if the size is one more than a multiple of 4096.
  Storing no bytes does not work, since `fuse_write_update_attr` ignores an empty write. The notification now
  names an invalid address: the kernel raises the size, and then fails to copy. That also saves reading the byte.

These paths were read in the source of Linux 6.1.197 and 6.12.124, and tested on 7.3.

## Locks

The kernel either keeps all locks or sends all to the mount, so refusing them after a fence needs a lock table
in the mount. Each lock and each `close` on the writer is now a request, and `close` reports a dead mount. FUSE has
no lock operation for directories.
