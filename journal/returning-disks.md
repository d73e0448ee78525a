# Disks that return

## The problem

A node's record held one disk ID with its boot count and log positions. One start on an empty directory,
as after a late mount, replaced them. The real disk then had an unknown ID, and was told to take a new one.
With three such nodes the volume never served again. With two, the status advised a forced recovery, which
lost an acknowledged write that both attached disks held.

## Options

| Option | Verdict |
| --- | --- |
| Refuse an empty directory until an administrator confirms it | A replaced disk would need a person, and a wrong confirmation loses as much |
| Admit any disk that a chunk record names | An old copy of that disk would vote. The mutation `trust_former_disk` is this option |
| Treat each disk as a node | Placement, leases and credentials are all per node |
| **Keep the rollback evidence of each former disk in the node's record** | Chosen. Chunk records already name a disk, so no chunk is rewritten when one returns |

A replica ID belongs to one disk, and a node has one current disk, so two disks of a node never count in one
quorum. A disk that was away and passes the checks is then the same as a node that was down.

## What else had to change

- **The boot count** identifies a process of the node, and the other disk has used the next values. The
  returning disk is told to store a higher one first. It keeps its registered count and its token, so a
  crash in between repeats the same check. A chunkserver of 0.1.0 would take that response as an admission, so it
  gets an error instead. Each of its restarts adds 1, until it is admitted.
- **Adding a learner erased the replaced member's disk ID**, so a disk that returned during the copy did
  not count. That is now done only for a replica that the current disk has lost.
- **A detected rollback does not forget the disk**: an old snapshot may be mounted by mistake, and the real
  disk afterwards. The erasure of a damaged store did, and that was wrong: the next rule admits unknown disks, as long as any chunk
  is unverified. `OldCopyOfAnErasedDiskDoesNotVote` restores a deleted volume, erases a member of another one, and mounts an old
  copy of it, which formed a quorum. An erased ID now stays in the list, with a mark.
- **A restored record may not know the disk at all**, and empty directories may have raised its boot count.
  While chunks are unverified, a disk that has stored no version since the restore is admitted. The first
  recovery merges all logs, as for any other disk after a restore.
- **Forced recovery counted a stopped node as lost** if it had last run on another disk. That is the state
  while the administrator mounts the right one. It now needs the node running or removed.
- **A dead process's registration could displace its successor**, since two disks count their boots separately.
  The new faults found it in 1 of 900 seeds: both requests waited for the same inspection of an earlier process.
  A request is now repeated if another process registered during its inspection.

## Empty directories during a restore

Verification took an empty directory's "no such replica" as an answer. A test showed the loss: a primary and a promoted
learner were the only two that knew the last membership, both started empty, and the two old members served the earlier data.

| Option | Verdict |
| --- | --- |
| Compare each member's disk ID with the record | Kept for disks of 0.1.0, but not enough: after a forced recovery the later members are in no reported record |
| Distrust every disk that the backup does not know | Two nodes that joined after the backup would stop every chunk with one lost member |
| Mark the node's record | The restore erases the mark of a directory that registered before it |
| **The disk stores the metadata version at which it replaced another** | Chosen. It counts only if that is after both the record and the backup |

One such disk is still accepted, as two disks have saved each membership that served. Two disks that were really replaced
look the same as two empty directories, so the operator must excuse them.

## Limits

A directory that the backup records as a node's current disk is trusted, even if the real disk was mounted in between.
That is a rollback, and verification tolerates one.

A disk that fails the checks, or that a controller of 0.1.0 has replaced, keeps its files and does not vote. A
[forced recovery](forced-recovery.md#the-source) can start from it.
