# Freeing a full cluster from a mount

## Problem

With three full disks of 600 MiB, `rm` of a 300 MiB file freed nothing. A primary refuses writes once its disks have
less free space than a log, but accepts discards. The mount discards a file's extents only after the journal entry that
frees them is durable. That entry is a write, and it also waits for the appends before it, which had been refused.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Discard before the entry is durable | A crash would restore the file with zeros, and readers would see them |
| Exempt only journal writes | The journal is a prefix of the changes, so it still waits for refused appends |
| Exempt accepted writes while a deletion waits | The kernel holds the inode's lock during a blocked write or `fsync`. `rm` of that file then blocks in the kernel, with its directory locked, and no request arrives |
| Exempt every accepted write, and fail new ones | Chosen |

A write that has lacked space for 5 s is sent again as `kWriteFromReserve`. The mount's queue bounds those writes at
about 32 MiB, against a reserve of 512 MiB with the default log. New writes to that chunk, and all that allocate, ask the
primary with `kCheckSpace`, and fail with `ENOSPC`. An ordinary write cannot be that probe, because it cannot be
withdrawn. A chunkserver that knows neither method leaves the mount waiting, as before.

The wait was counted for each chunk, and its last retry came at 5.6 s. An append whose data is in another chunk than the
journal waited twice, for 11.2 s. The chunks of a volume now share the wait, and it ends at 5 s.

The cost is that a database on a full cluster stops with an error, as on a local disk, where it used to stall.
The reserve does not extend the log: if a disk has no free block and its log is full, the journal still waits.
