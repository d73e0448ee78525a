# The file system and the kernel's page cache

[filesystem-lease.md](filesystem-lease.md) replaced the check of a thread's system call and the expiry of pages below.

## Problem

A database can turn off double writing only if a page's `pwrite` reaches the mount as one request.
PostgreSQL 15 writes without `O_DIRECT`. Readers must see no stale data, and SQLite's WAL mode maps a file.

## What the kernel does

From `fs/fuse/file.c`:

- Through the page cache, `fuse_fill_write_pages` ends a request when a copy from the user's buffer stops
  within a page. That happens if the buffer is unaligned and its next page is not mapped yet.
- With `FOPEN_DIRECT_IO`, `fuse_direct_io` pins the user's pages and sends up to `max_write` bytes in one
  request. It sends no `fsync` for `O_DSYNC`, so the mount must honor the flag in the write request.
- `FOPEN_DIRECT_IO` refuses `MAP_SHARED`, unless the server negotiates `FUSE_DIRECT_IO_ALLOW_MMAP`.
  Debian 12's libfuse 3.14 has neither that flag nor parallel direct writes.

## Options

| Option | Atomic pages | Result |
| --- | --- | --- |
| Write-back cache | No: the kernel chooses the boundaries | Not built |
| Write-through cache | Only with `O_DIRECT` or a suitable buffer | Tried by switching the flag. `test_page_write_is_atomic[buffered]`, which writes from an unaligned, unfaulted buffer while a reader watches, failed 3 of 3 runs; the `O_DIRECT` case passed |
| No cache | Yes | Chosen |

The write-through cache looks safe in any test with a warm buffer, which is why that test unmaps its buffer
before each write.

The mount cannot know at `open` whether a file will be mapped, so the writer caches files named `*-shm`,
and only those. It is a special case for SQLite, to be replaced by the flag above with a newer libfuse.

Read-only mounts also give names and attributes a timeout of zero. Invalidating the kernel's caches from
the journal would be faster, but it lags the writer's `fsync`, and overwrites are not journaled at all.

## Calls that bypass the mount

`FOPEN_DIRECT_IO` does not cover every path. The first manual listed the stale answers as exceptions, which
left them wrong. From the source of Linux 6.1 and 6.12, and from tests on 7.3:

| Path | Kernel behavior | Now |
| --- | --- | --- |
| `sendfile`, `splice` | Direct in 6.1 and 6.12.124. On 7.3, from the page cache unless the file has `O_DIRECT` | `EINVAL` when the kernel asks to fill a page |
| `copy_file_range` | Clamped to the cached size, then the server's operation within a mount, or a splice | The writer implements it |
| Asynchronous read with `O_DIRECT` | `fuse_direct_IO` returns 0 at the cached size | Opened without `FOPEN_DIRECT_IO`, so `fuse_cache_read_iter` first asks for the size |
| io_uring without `O_DIRECT` | Direct and right in 6.1 and 6.12. On 7.3, through `fuse_direct_IO` | The size is raised during `FUSE_POLL` |
| `MAP_SHARED` | `ENODEV`, as long as `FUSE_DIRECT_IO_ALLOW_MMAP` is not negotiated | Unchanged |
| `MAP_PRIVATE` | `mmap` drops the file's pages, and faults fill them by ordinary, validated reads | Unchanged |

The writer's mount had the first problem too: once fenced, it served cached pages without limit.

**Telling a fault from a splice.** A read for the page cache has no lock owner, but nothing in the request says
what caused it. Refusing them all gives `SIGBUS` to `git` and to every program on the mount. So the mount turns
`FUSE_ASYNC_READ` off, which makes the thread wait for each fill, and reads `/proc/TID/syscall`. `/proc/TID/maps`
needs less privilege, but reading it takes a lock that the faulting thread may hold. `cp` and Python fall back
to `read` on `EINVAL`, as the manual page of `sendfile` advises.

**A request before each io_uring read.** FUSE files have no `FMODE_NOWAIT`, so io_uring polls them first. The
mount used to answer `ENOSYS`, after which the kernel stops asking. A reader now refreshes there, and raises the
size by storing the file's last byte, since no notification carries a size. That costs one round trip a read.

### Rejected

| Option | Why |
| --- | --- |
| `FUSE_AUTO_INVAL_DATA` with the page cache | Only `read` revalidates. It admits `MAP_SHARED`, and a page may come from two fills |
| Invalidating from the journal | It lags the writer's `fsync`, and overwrites are not journaled |
| Keeping the kernel's size at the maximum | `SEEK_END` and `FIONREAD` return that same field |
| Turning off `FUSE_ASYNC_DIO` | The test for the end of the file comes before it |

### Where the kernel sends no request

Three answers were still stale without limit, each reproduced on 7.3: Linux AIO without `O_DIRECT` at the cached
size, a splice that starts at the cached size, and a splice of pages that a private mapping loaded. No server can
make the first two exact or refuse them: `SEEK_END` needs the cached size to be the true one, and only a writer that
waits for its readers could raise it in time. Refusing the third means `SIGBUS` for every mapping. So they are
bounded: every 40 ms a reader with open files follows the journal, raises sizes and drops filled pages. A writer
drops pages only once it finds itself fenced, so its mappings keep their speed.

| Measure, on a busy machine | Result |
| --- | --- |
| Lag of a size; of a page (100 trials each) | Median 23 ms, at most 60; median 42 ms, at most 61 |
| CPU with one idle open file: the mount; the primary | 0.9%; 1.9%, against 0.0% and 0.4% with none |
| `git log -p` of a 3.6 MB repository on a reader, one run | 8.8 s, against 5.1 s with lasting pages |

- **Spinning.** Any payload made both event loops spin for 100 ms, so 25 reads a second would have taken two
  cores. An idle reader now reads one 40-byte header, and a payload of up to 64 bytes starts no spin.
- **A notification makes the kernel discard an attribute reply that it overlaps,** and `SEEK_END` then returns
  the notified size, which may be older. So a reader raises the size before it answers `GETATTR` for an open file.
  That also covers the discard after another thread's `stat`. By reading, `SEEK_END` can still miss a truncation
  in such an overlap.
- **A killed mount could hang.** A notification waits for a locked page uninterruptibly, and its thread keeps
  `/dev/fuse` open, so nothing aborts the fill that holds the lock. Dropping only ranges that were filled was not
  enough, because `open` and `mmap` drop pages too, which are then filled again. With three processes that map one
  file in a loop, 2 of 45 kills hung. Forgetting ranges at `open` and at a second fill left 3 of 300; `umount -f`
  ends each. A cloned descriptor would abort only requests that were already received.

## Audit against libfuse and the kernel

| Finding | Outcome |
| --- | --- |
| `fsync` and `O_SYNC` ignored the `datasync` flag, so readers saw an overwrite's old modification time until `close` | Fixed |
| A fenced writer answered reads of holes and at the end of a file from memory | Fixed: it reads one byte of the volume |
| `POSIX_FADV_WILLNEED` read from the volume into a cache that `read` never uses | Refused with the other fills |
| `fusermount3 -u` returned before the last writes were durable | Fixed in both write modes, except with `--ignore-syncfs` |
| `FUSE_INTERRUPT` is ignored | Kept: it does not say whether the signal is fatal, and a sent write cannot be withdrawn |
| A request holds at most 256 pages, and each buffer of a `writev` takes at least one | Stated with the atomicity promise |
| Mounting without root | Not tested again: `/dev/fuse` had mode 0600. The same fallback ran in a user namespace, and runs in a test that denies the device |

## Cost

Every `read` is a request to the mount, about 40 us, and a volume read. A write-through cache could keep pages
atomic if the mount held back a fragment until the rest arrived. It was not built: it depends on where the kernel
splits a write, and a fenced writer would read stale pages without limit.
