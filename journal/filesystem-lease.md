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

Pages of a paused mount stay usable. Only refusing every mapping and program on the writer would end that.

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
