# `syncfs` on a mount

## Problem

A write returned once it was sent, and `sync -f` returned success without a request to the mount. With
every chunkserver paused, a write followed by `sync -f` finished at once, and killing the mount would have
lost the write. `pg_basebackup` and `initdb` with `--sync-method=syncfs`, and PostgreSQL's
`recovery_init_sync_method = syncfs`, rely on that call.

## What the kernel does

`fuse_sync_fs` sends `FUSE_SYNCFS` only if the connection has `sync_fs` set, because a server could stall the
whole machine's `sync`. Linux 6.12 sets it for virtiofs alone. A later patch sets it for every `fuseblk`
mount, which needs root and a block device; we date it to 6.18, but the mount tests for it instead of
comparing versions. A newer patch adds `FUSE_HAS_SYNCFS` for root's plain mounts. Linux 7.3 does not offer that
flag, so it could not be tested and is not used.

## Options

| Option | Result |
| --- | --- |
| Sync on `close`, and each change of a name | Covers `initdb`, but not a file that stays open. Not built |
| Keep an inode dirty, so that `syncfs` writes it back | The kernel dirties FUSE inodes only with the write-back cache, which splits pages. Not built |
| Write through | Right on every kernel and for every user. Chosen where the next is unavailable |
| `fuseblk` on an empty loop device | Right, and costs no time. Chosen |

The mount starts in write-through mode. A child process calls `syncfs`, and the first `FUSE_SYNCFS` request
turns write-behind on, so no failure of the device, the mount type or the probe can make it unsafe. A thread
would be simpler than a child, but a process whose thread waits for its own FUSE reply cannot be killed. libfuse
3.14 does not know the opcode, so the handler answers it directly. It answers `FUSE_DESTROY` the same way, which
makes `umount` wait for durability.

`bench/filesystem_load.py --directory /var/tmp --no-api --duration-s 0.15`, alternating, on 14 reserved cores
of a machine that was otherwise busy, in us:

| Operation | Write-behind | Write-through |
| --- | --- | --- |
| Commit 1 KiB in a page of 8 KiB | 677, 395, 470 | 844, 581, 391 |
| Append and sync, 8 KiB | 1,870, 707, 966 | 2,028, 1,172, 757 |
| Append, 8 KiB | 44, 41, 52 | 1,707, 957, 711 |
| Append, 1 MiB | 4,185, 2,781, 3,186 | 8,435, 5,844, 5,433 |
| Create, 4 KiB | 127, 143, 169 | 2,175, 1,982, 1,307 |
| Delete | 75, 55, 53 | 1,778, 953, 928 |

An append that is 20 times slower is why write-through is not the only mode, and why `--ignore-syncfs` exists
for those who cannot have the device.

## A race in the test

`test_syncfs_waits_for_changes` once saw a write complete after `SIGSTOP` had been sent to every chunkserver.
On the loaded machine, all threads of a process took a median of 1 ms to stop, and up to 13 ms in 300 tries. The
test now waits for that.
