# The file system and the kernel's page cache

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

## What still goes through the cache

The first version of the manual promised readers that *every* system call sees all synced data. Tests on
Linux 7.3, with a descriptor that stayed open on a read-only mount, showed two exceptions:

- `sendfile` returned overwritten bytes. `splice` reads use the page cache even with `FOPEN_DIRECT_IO`,
  unless the file has `O_DIRECT`. Each `open` drops the cache, so `cp` is right.
- An io_uring read of appended bytes returned 0 until an `fstat`: `fuse_direct_IO` compares the offset with
  the cached size, and sends no request.

The mount never sees these calls, and does not learn of overwrites, so it has nothing to invalidate from.
Refusing the page cache's reads would make the first an error, but would also break every program and
private mapping on the mount. The manual now states both exceptions.

## Cost

Every `read` is a request to the mount, about 40 us. The writer reads ahead by itself
([filesystem-speed.md](filesystem-speed.md)). A write-through cache could keep pages atomic if the mount held
back a fragment until the rest arrived. It was not built: it depends on where the kernel splits a write,
and a fenced writer would read stale pages without limit.
