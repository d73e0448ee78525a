# Restored chunks with fewer than two replicas

## Problem

Verification needed two reported replicas, and a forced recovery needed a verified chunk. So a restore that came before two nodes
had created a new chunk left it unverified for good (3 of 20,000 seeds), as did a real loss of two replicas. No writer could open
the volume, and no restored volume could grow.

## Options

The first guess was to create such a chunk empty once all nodes have reported. But an absent replica has four causes, and
that is right for only one.

| The replica is absent because | Creating the chunk empty |
| --- | --- |
| It was never created | Is right |
| Its volume was deleted after the backup | Brings back a healthy volume of zeros |
| The chunk is on nodes that joined after the backup and are stopped | Serves zeros, and later deletes the data as obsolete |
| Two disks were lost | Hides the loss |

| Option | Verdict |
| --- | --- |
| Store in the record that the chunk has served | One more etcd write for each chunk, and the backup may be older |
| Hide a new size until its chunks exist | Changes every resize, and does nothing for lost disks |
| **Ask for the shards' stored assignment versions** | Chosen. A shard stores a version after its creations and before its deletions (M2). On the record's disk, a version below `added_version` means "never created" |
| **Let a forced recovery take the other cases** | Chosen. It already surveys every running node, and needs no record |

A member that was rolled back also seems never to have created its replica. So the holder stays a member whose log the first
recovery merges, and no member may be absent for another reason. The empty members get new replica IDs, because any creation after
the restore raises a shard's version above the old `added_version`. That also erases the evidence, so the leader remembers the last
earlier value. If the leader or the node restarts just then, the chunk needs the forced recovery.

At first only a chunk with fewer than two replicas got new IDs. Beside two holders, the third member then reported its replica as missing
from the disk, and was rebuilt. Two of 100,000 simulator seeds found that, and now every member that never created its replica gets one.

A chunk that has no record at all, in the backup or on a node, always needs it: nothing names its members, so it looks exactly like
the third cause.

## Also found

A node saves the record of a new chunk after 1 s, and a replica without a record was no evidence. After a power loss in that second,
the restored volume lacked a chunk that had acknowledged writes, and the next resize would have replaced it. Any reported
replica now brings its chunk back, and a forced recovery takes the most recent one.

## In the simulator

A random restore rarely met a creation, so a resize now often disables the new chunk's nodes and restores at once.
`ReplicaMonitor` rejected the result, because members may change only by a promotion. Across a restore it now also accepts the
replacement of members that never reported a record or were rolled back, and of all three only if no follower ever held one. The first
form required that they had not started an epoch. Seed 497 refuted that: a chunk started its epoch, took no write, and lost its unsaved
record to a power cut. The history checks accept no lost write in these seeds.

The new fault then failed 18 of 3,651 seeds. No node had created the chunk and the backup lacked it, so the repeated resize created it
again, and granted epoch 1 a second time to other replicas. A new chunk of a restored volume now starts above the restore's epoch floor.
Others stalled because the simulated operator left a damaged store in one of three racks, where the forced recovery asks for a usable
node. It now replaces that drive.
