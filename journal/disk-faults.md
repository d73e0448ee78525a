# Disk faults that no write reveals

## Problem

A failed write or sync took a disk out of service. Three other faults did not, and each was reproduced in
`drive_failure_test.cc` before it was fixed:

- Files deleted under a running chunkserver. Open descriptors keep accepting writes, so the node went on
  acknowledging records into unlinked files. Every write that it acknowledged had one durable copy less than promised.
- A disk that fails every read. The primary took each error for a damaged block, repaired it three times,
  and then told the client that no good copy existed.
- An image that cannot be opened. The client retried the same primary until its timeout.

## Deleted files

| Option | Verdict |
| --- | --- |
| `fstat` the log after each write, and look at the link count | Closes the window, but adds a system call to every commit, and sees neither an idle node nor a closed image. A wipe just after the acknowledgment loses the same copy anyway |
| inotify on the directory | No idle cost, but it must tell the stores' own removals from others, and the simulator would not run it |
| Check only the `identity` file | Sees a wipe, but not the deletion of one log or image |
| **Poll: `identity` every 500 ms, and the stores' files in rotation** | Chosen. A `Disk` wrapper records what the stores create and remove, so the check knows no store format |

Only the last was built. Each check opens at least 8 files and a twentieth of all, so a wipe is seen within
0.5 s and a single file within 10 s. The process reports the failure and exits. Staying up, as after a write error,
would need an operator for a disk that works; a restart already knows how to drop one replica or take a new disk ID.

Wrong guess: that a wiped directory stays empty until the restart. A checkpoint could create an image in it, and the
next process refuses a directory that has files but no identity. The wrapper now creates no file once `identity` is
gone. The simulator's new fault `delete_files` then found the same with `chunk-records`, in 2 of 1,500 seeds. That
file is only a cache, so start-up ignores it.

## Failed reads

A primary whose local read fails for any reason other than "no replica has a good copy" releases its epoch, if a
backup is in sync. Forwarding the read to a backup was rejected: it is a second read path with its own consistency
argument, for a case that a failover of some milliseconds also handles. An epoch lasts at least 500 ms, so a fault
that all three replicas share costs two etcd writes a second for each chunk that is being read.

That alone leaves an unreadable replica counted as a copy. The poll above also reads `identity`, and six
failures in a row take the disk out of service. A replica whose image alone cannot be opened is not rebuilt: the
usual cause is a lack of descriptors, which a rebuild would not cure.

## A chunk that has lost two replicas

`cleat volume force-recover` replaces both lost members by new replicas in one transaction. No new protocol step
was needed: a new replica has started no epoch, so the merge takes the survivor's log, and the others copy it as a
stale survivor would. The danger is that the two new replicas are a quorum by themselves. If the survivor failed
before the copy, they would serve an empty chunk. The record therefore requires the survivor's seal until the chunk
serves, and unlike after a restore, no loss or removal lifts that.

## Truncated files

The suspicion was that a truncated image reads as holes. It does not: a hole needs an intact table sector, and
zeros fail every checksum. A truncated log fails its size check at start-up. 4,500 seeds with the new
`truncate_file` fault found no wrong read. The faults were elsewhere:

| File | Before | Now |
| --- | --- | --- |
| Image | The copy stayed damaged until a read or the daily scrub met each block | Its size is checked every 10 s, and the replica is rebuilt |
| Log, while running | It kept acknowledging records that no restart would accept. One lap restored its size | A guard block keeps it short, and the chunkserver exits within 1 s |
| `identity`, to zero bytes | Taken for a foreign directory, so the chunkserver did not start | Damage: the disk is rebuilt |

Repairing a truncated image block by block would keep its vote, but a follower has no way to ask an idle primary
for a scrub. Reporting it lost deletes nothing until a serving primary rebuilds it, so three truncated copies can
still be extended by hand. An image that fails to open for 3 s is treated alike, unless descriptors or memory ran out.
