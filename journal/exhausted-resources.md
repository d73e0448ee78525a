# Exhausted resources and unreadable log sectors

## etcd's quota

With a NOSPACE alarm set, status said "healthy", and a killed primary was not replaced until an operator
disarmed the alarm. etcd's source shows why compaction alone is no cure: the quota is compared with the size of the
file, which only defragmentation lowers, and the alarm stays until it is disarmed. Lease grants are refused too, so no
controller can be elected.

| Option | Verdict |
| --- | --- |
| Report the alarm only | Failovers stop until an operator acts, although the usual cause is history that nobody needs |
| The leader reclaims space | There may be no leader |
| **Every controller compacts, defragments and disarms** | Chosen. Each step is idempotent, so they need no coordination |

Defragmentation blocks a member. It is therefore repeated only after the revision changed or the file grew, and
without an alarm only after five times its own duration. Requiring 5% of growth instead failed: a database whose keys
were deleted at 80% never shrank. The
status response has the quota only from etcd 3.6 on, so it is read from `/metrics`.

Wrong guess: that every etcd response has a header. Those of defragmentation and alarms have none in 3.4. The first
version shrank the database below 1 MiB and then never disarmed the alarm.

## A chunkserver's resources

A node was "full" only if `statfs` showed few free bytes. One without inodes stayed "ok", and got new chunks.

| Option | Verdict |
| --- | --- |
| A counter for each resource | `statfs` shows neither a user's quota, descriptors nor the file size limit, and the list has no end |
| Report a checkpoint that keeps failing | It ends once the replicas have moved away, so the node would get new chunks and fail again |
| **Create a file like an image with each periodic heartbeat** | Chosen, and the only one built. The error number names the resource |

The file is opened with `O_TMPFILE`, so a crash leaves nothing that a later start would take for foreign data. The
report reuses the flag of a full disk: placement, handover and repair needed no change, and an older controller
avoids the node too. With one of four nodes out of inodes, the longest write stall was 0.03 s.

## Unreadable log sectors

Recovery reads the whole ring, so one bad sector anywhere prevented every start. Treating it as zeros would be wrong:
the last acknowledged batches have no later declaration, and would be dropped as torn. Nor is "after the last intact
batch" enough, as batches complete out of order. What bounds the head is the size of the batches in progress, 195 MiB
for a 512 MiB log. Further away, or in the reserve of copy-forward, the sector is ignored. Closer, it raises the
durable position, and the existing rules for damage apply. A tighter proof needs a write limit in the superblock,
which is a format change for the sake of avoiding a rare rebuild.
