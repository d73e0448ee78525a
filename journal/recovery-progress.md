# Recoveries that never finish

Three ways in which a chunk with two working replicas stayed unavailable. None lost data.

## Full logs

In simulator seed 61525 one member's drive hung. The other two shared two chunks, in a 1 MiB log each:

| Member | Holds | Lacks | Log in use, of about 590,000 bytes that records may take |
| --- | --- | --- | --- |
| server2 | Chunk 0 through seq 656, all of chunk 2 | Seq 657 of chunk 0 | 573,000 |
| server3 | All of chunk 0, chunk 2 through seq 405 | Seqs 406 and 407 of chunk 2 | 563,000 |

A record can be checkpointed only once its chunk serves, and a chunk serves only once two logs hold all its
records. That is hold and wait, and a larger log only makes it rarer: each peer may hold half a log of
unstable records, and the reserve for recovery is an eighth. After a restart stable records count too, because
`stable_seq` is not durable.

| Option | Verdict |
| --- | --- |
| Fetch for one chunk at a time, all or nothing | First guess, and wrong: in this seed neither chunk fits beside the other's records, in any order |
| Checkpoint the prefix that both replicas hold | Unsafe. Records fetched by an unfinished start look like any other, and a third replica may have started an epoch that dropped them |
| Admit so little that the union always fits | At most 30 to 40% of the log, and it does not bound the stable records of a restart |
| Start an epoch with a prefix of its log | A ballot for each range of seqs, as in Multi-Paxos. A new merge rule and a new model, for a rare case |
| **Stage the records in files beside the log** | Chosen. Local to the store, and the protocol is unchanged |

An overflow file has no log entry. With one for each record, the entries alone would have filled the reserve at
about 24,000 records in the default log. A file that is torn by a crash cannot be told from a damaged one, so
its records stay staged until a start lists them; recovery already drops a replica that lacks a listed record.

Staged records now also stay within the limit for unstable records. Before, a chunk that could not finish its
start kept the whole reserve, and with it the writes of every other chunk of the shard. The reserve is still used
when the disk is full, so a full disk together with full logs can still block a start until space returns.

158 of 3,000 ordinary seeds write an overflow file. The write path is unchanged.

## A damaged image after a restore

In seed 63023 a replica had checkpointed further than the others, started an epoch alone, and then had bit rot.
The others held every record, but trusted their logs below the merged checkpoint only if they had started exactly
the merged epoch. So they copied its image, which failed. Seed 275 was the same, and was fixed by leaving the damaged
replica out of the merge. After a restore every member must be in the merge, because one may be rolled back.

| Option | Verdict |
| --- | --- |
| Leave it out anyway | Loses acknowledged writes if another member was rolled back |
| Leave it out if the others' request tables contain its own | Safe, but still stuck if it alone has an unacknowledged record |
| Trust a log that has the record at the checkpoint, as in Raft | Unsafe here: logs with gaps can agree at a seq and differ below it |
| **Store the epoch by which the checkpoint was stable** | Chosen. 8 bytes in a snapshot and in two messages |

Every log of that epoch or a later one agrees through the checkpoint; the model's `replicas_agree` already states
this. Unless it was rolled back, one of the other two replicas has such a log without a gap, so it starts without
the image, the chunk serves, and the verifier repairs the block. The mutation `trust_log_before_stable_epoch` gave
wrong reads within 100 seeds. A recovering primary with a damaged image now waits 1 s for that replica, instead of
ending the epoch at the first failed copy.

The first version had a hole, which an aimed run found (1 of 2,000 seeds with full drives and interrupted recoveries).
A primary could now start from records of its own that the merged log did not list. A follower that lacked them asked
for a copy, but the primary's checkpoint was below them and could not advance before it served. The primary now adds its
own records to the log that it sends. That seed also showed that a refused `BeginCopy` counted as progress, which kept
the epoch for good.

## A source that dies

The timeouts of a slow recovery double, up to 48 s ([catch-up.md](catch-up.md#a-transfer-that-outlasts-its-timeout)),
and could not tell a slow source from a dead one. The pings between machines can. A recovery now ends its epoch
once a call fails or is pending and a source's support has been expired for 2 s. The margin is for a link that is
saturated by the very transfer. A source that answers pings and whose disk hangs still costs the full timeout.
