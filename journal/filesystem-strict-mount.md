# A strict mount

## Problem

Workarounds were 64% of the 4,470 lines of the FUSE adapter, and each round of them had left related bugs. Nearly all came from two things that the kernel did without the mount:
it served cached pages (K13, K33, K302), and it completed calls after their threads had gone on (K199, K237, K240, K241, K246).

## Decision

**The kernel caches no file data, and no call is asynchronous in the kernel.** The mount refuses to fill a page, and does not offer `FUSE_ASYNC_DIO`.
That removed the watchdog process, the tracking of pages, the ordering of pending writes, and the code that read callers' submission queues and buffers: 4,470 lines became 3,105.
Programs that need mappings or a deep queue use a local file system on `cleat nbd`.

## Cost

fio with 8 KiB blocks for 1 s, on one file of 64 MiB, and 500 files of 4 KiB. A development cluster on tmpfs, without polling. Three alternating runs, in operations a second.
**The machine was busy** (a load of about 45 on 32 cores), so only factors of two mean anything.

| Operation | 0.2.0 | Strict | Cause |
| --- | --- | --- | --- |
| `pread` | 3,235; 3,667; 4,555 | 3,868; 2,652; 3,108 | |
| `pwrite` | 9,601; 15,460; 6,813 | 10,256; 14,028; 8,533 | |
| `pwrite` and `fdatasync` | 1,293; 2,155; 1,796 | 2,452; 1,897; 1,785 | |
| AIO reads, one thread at depth 32 | 15,758; 21,134; 17,734 | 3,030; 4,380; 3,349 | No asynchronous calls |
| `O_DIRECT` writes, one thread | 9,105; 14,477; 6,127 | 1,970; 2,201; 1,816 | [K300](bugs/k300-direct-write-not-visible.md) |
| `O_DIRECT` writes, eight threads | 4,084; 3,148; 3,399 | 8,322; 7,696; 6,377 | The same, with parallel writes |
| Create, write and close | 1,785; 848; 1,157 | 674; 962; 544 | [K301](bugs/k301-unmount-beside-namespace.md) |
| Delete | 28,362; 5,295; 4,758 | 1,322; 1,409; 1,066 | The same |

## io_uring (K199, K241)

Without `FUSE_ASYNC_DIO`, a kernel may not advance the offset of an io_uring call on a file with `FOPEN_DIRECT_IO` ([K198](bugs/k198-io-uring-short-read.md), [K199](bugs/k199-io-uring-file-position.md)).

| Option | Result |
| --- | --- |
| Omit `FOPEN_DIRECT_IO` for `O_DIRECT`, and refuse other io_uring calls | Right, but `dd oflag=direct` clears the flag for its last block, whose pages the mount must then drop. Reads after that fail. Kept for kernels that need it |
| The same for a reader's backing file | Not built. By the source, each read at the end of a file would go to the page cache, because that file has 2 PiB. Those kernels get no io_uring on such a reader |
| Probe the kernel | Chosen |

The first version refused on every kernel, because the entry on K199 says that the position stayed 0 with `FUSE_ASYNC_DIO` off too. Then a test that was meant to show the remaining fault passed: with the
refusal disabled, all 18 combinations of mount, flags and method were right on this build of Linux 7.3. A version number evidently does not tell, so a child process reads one byte at the position -1 from a file that only the probe can name.
If the probe cannot run, the mount refuses, which is also how the tests reach that path. In virtual machines, Debian's 6.12.124 failed the probe with `O_DIRECT`, and its 7.3.11 also without ([K345](bugs/k345-mariadb-refused-io-uring.md)).
The tests of the file position have not run on those kernels.

**Unknown callers.** On such a kernel, a request from io_uring equals any other. The mount recognizes it by a preceding poll, or from `/proc`. With neither, as from outside the mount's PID namespace, it cannot tell.

| Option | Result |
| --- | --- |
| Admit the call, unless it looks like the continuation of a short read | The first version. It kept `tar` working, and let a write at the offset -1 overwrite the last one |
| Refuse a transfer that starts where an earlier one did | Not built: a database fails at its first rewrite of a page instead of at its start, and `SEEK_CUR` after the first call is still wrong |
| A reply that only io_uring does not survive | By the source, none: the kernel rejects `ERESTARTSYS` in a reply, and io_uring is the caller that repeats after `EAGAIN` |
| Refuse every such caller, unless the mount has `--assume-no-io-uring` | Chosen. It also removes the tracking of short reads |

## Split pages (K15)

| Option | Result |
| --- | --- |
| `max_pages` of 2,304 | Always requested, but the kernel lowers it to `fs.fuse.max_pages_limit`, which is 256 by default |
| Refuse each call with over 126 buffers whose request could start a page | Not built: it refuses a logger's first `writev` of 500 short lines |
| Read the buffers' lengths, and refuse only a call that must be atomic | Chosen |

So the mount still reads two files of `/proc`: `syscall` for the buffer count, and `stat` for a caller that was killed during a page fault. Neither shows in a request. Since every caller now waits,
these reads cannot block, and need no worker threads. Checking before the volume read, instead of beside it, gave 1,343 to 1,625 reads a second against 1,863 to 2,630 for 0.2.0.

**Open.** The system call does not show the buffers of AIO or io_uring: 972 of 2,000 reads saw a torn page beside AIO writes from 512 buffers. Local file systems refuse such buffers with `O_DIRECT`.

## The end of a file on a fenced mount (K13, K302)

The watchdog raised the kernel's sizes to 2 PiB when a mount was fenced or ended, so that `sendfile` at the old size would make a request. A delayed `lseek` could return that size (K302).
Deleting the raise would bring back a false end of file on every fenced mount. So a mount that has failed raises each size by one byte, 50 ms after it has invalidated the attributes, and an ending mount raises none.
A call that is preempted for those 50 ms could still return the raised size (`test_fenced_mount_raises_cached_size`). No process of Cleat can see that call: `fuse_file_llseek` and `fuse_getattr` find the attributes valid,
and then read the size, without a request or a hook in between. A delay of any length can be exceeded, and the only other choice is no raise, which makes K13 certain instead of K302 unlikely. A paused or dead mount can do nothing (`test_stopped_mount_reports_end_of_file`).

## Other fixes

| Bug | Cause and fix | Test |
| --- | --- | --- |
| K307 | FUSE keeps a set-group-ID bit without group execution, even for a caller outside the group. The mount now applies the rule of local file systems to writes, copies, truncations, `fallocate` and `chown`. Only a file with such a bit pays for it | `test_unprivileged_change_clears_set_id_bits` |
| K309 | The backing file is too large for an open without `O_LARGEFILE`, which now uses no passthrough. That is impossible beside another open of the file: see below | `test_reader_refuses_32_bit_open` |

## The rest of K309

While one open of an inode has passthrough, the kernel requires every other to name the same backing file, and opens that with the caller's flags. So an open without `O_LARGEFILE` failed with `EIO`.
It now gets `EOVERFLOW`, the error on which such a program is rebuilt with large-file support. Each way to let it succeed trades the error for a wrong answer, so none was built:

| Option | Result |
| --- | --- |
| A backing file below 2 GiB for small files, or only during that open | A false end of file (K14) once the writer extends the file beyond that, which takes one sparse write |
| A second kernel inode for such opens | After a promotion, each inode appends at its own size and under its own lock |
| No passthrough | K14 for every program |
