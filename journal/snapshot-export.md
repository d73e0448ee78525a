# Exporting and importing snapshots

**Choice: an import first takes a snapshot with a reserved name. That snapshot locks the volume, and is also the state to return to.**

## Problem

A stream can come through a pipe, so damage shows only after earlier parts have been written. The importer can also be killed.
Neither may leave a volume that looks complete, or destroy the base of an incremental import.

## Options

None of the first three was built.

| Option | Drawback |
| --- | --- |
| Verify the whole stream first | A pipe needs a local copy of up to 40 TiB, and a kill still leaves a partial volume |
| Import under a temporary name, then rename | Volumes have no rename, and an incremental import would need a clone |
| A flag in the volume's record, and a revert to the base | A kill between setting the flag and comparing the volume with the base makes the next import revert the user's own writes |
| **A reserved snapshot** | It takes one of the 256 snapshots, and a revert takes a second. A revert therefore fails while a disk is low on space |

The revert needs nothing new in the store: it takes another snapshot, lists the changes, and copies those ranges back.
A volume that a failed import has grown stays grown.

The check that the volume still equals the base compares contents, because a list of changes may include unchanged blocks.
Comparing writer epochs instead would refuse a volume that was only opened, and a return to the original cluster.

Each checksum in the stream continues the one before. Separate checksums would not detect a dropped or reordered record.

## K530: a stalled import deleted its successor's volume

The first version deleted the volume that it had created after any error but `kFenced`. An import that waits for its input never learns that it is fenced.
So when a hung pipe closed after the operator had repeated the import, the restored volume was deleted, with its later writes. The wrong guess was that a
replaced import always fails at a write. The controller now deletes the volume only if its writer epoch is still the importer's, and an import
acts only under its own reserved snapshot.

## Times

One run each, on tmpfs, on a 32-core machine with a load average of 55. They show the order of magnitude only.

| Input | Export | Import |
| --- | --- | --- |
| 2 GiB, sequential | 3.7 s | 6.9 s |
| 160 MiB of random 8 KiB pages since that | 0.6 s | 5.6 s; 4.2 s if truncated at its end and reverted |
| 40 TiB with 8 KiB of data, on nine chunkservers | 1.0 s | 1.4 s |

The snapshot of the 40 TiB volume took 0.1 s. Small extents import slowest, at about 3,700 a second with 32 writes in flight.
