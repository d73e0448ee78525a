# Old disks and old metadata

Two things can go back in time: a chunkserver's directory and etcd. In both cases two stale replicas can
form a quorum that lacks acknowledged writes.

## A rolled-back directory

The first idea was "the boot count on disk must exceed etcd's". It fails when the rolled-back node restarts
a few times while the controller is unreachable: its count passes etcd's again. Not incrementing the count
after an unregistered boot fails differently, since two processes could then share a grant. The identity
file therefore has three values: the boot count, the last count known to be registered, and a random token
shared by the boots in between. A disk is current if etcd's count is its last registered one, or etcd has
its token.

Within one boot only the log position shows a rollback. Peers see it in every ping. Carrying it in
withdrawals was the plan, but a node that restarts within 500 ms causes no withdrawal. The controller
instead asks the peers when the node registers, and when it goes down.

Storing positions periodically would also cover a power loss of everything at once. It was left out because
it costs an etcd write per busy node and period, and steady state is meant to write nothing.

## A store that does not open

| Option | Why not |
| --- | --- |
| Exit, and let the operator decide | One bad sector in a log needs a person |
| Format at once | If the other two copies are not both there, this may be the only one with some writes |
| Rename the files and format | Needs twice the space, and someone must clean up |
| **Keep the files until the controller sees two other replicas in sync for every chunk, then format** | Chosen. One stuck chunk keeps the node out, and `cleat status` says so |

## Restored metadata

**Numbers.** Adding a constant to each counter fails when one backup is restored twice. Asking the nodes
fails when the node with the highest value is down. Every counter rises at most once per transaction, so the
restore continues from the Unix time × 2^20. That depends on the administrator's clock, and is raised to the
highest version that any node has reported.

**Members.** Trusting the backup is wrong even when all three listed replicas exist: a replaced member keeps
its replica for as long as it is down. Choosing by `sealed_epoch` does not tell a learner from a member, and
recovery takes any two of the three that it is given. So each node keeps the last record of each replica in a
file, and the primary of a changed membership writes that file before it serves. That primary is always one
of the old members. Hence a membership is final if all three of its members report nothing later, and no
other node has to be waited for.

The same records bring back volumes that were created or grown after the backup.

Known gap: the primary waits at most 500 ms for that file and ignores a failure to write it, because a full
disk must still be able to take part in the moves that free it. The membership is then only in that process's
memory until the next save, and in the files of the other members, which save as soon as
they hear of it.

The test `RestoreTest.StaleMembersDoNotServe` replaces two members while each is down, and restores a backup
that lists them.

## Both at once

A restore discards the boot counts and positions that expose a rollback. The simulator had excluded that
combination, and a review pointed it out. A fault that aims at it (`roll_back_before_restore`) lost stable or
acknowledged records in 20 of 222 seeds: the rolled-back member and a lagging one formed the first quorum.

| Option | Verdict |
| --- | --- |
| Give every disk a new ID after a restore | No member would be left to copy from |
| Compare the members' log positions at verification | Positions are per shard, and say nothing across machines |
| Keep the restore's epoch in each chunk record, and seal all members until one reply has started a later epoch | Needs no second write, but 8 more bytes for ever, and the primary cannot know that a member was declared lost |
| **A flag in the record, cleared when the chunk serves or a member is known to be lost** | Chosen. One more etcd write for each chunk, only after a restore |

Verification already waits for all three members, so the flag costs availability only if one fails in the
moment between. With it, 1,600 seeds pass, and the mutation `trust_quorum_after_restore` keeps the fault honest.

**The flag was not enough.** With `remove_node` added to that fault, 7 of 1,500 seeds lost records. In one the
rolled-back member itself was removed while down, which cleared the flag; it then returned and formed a quorum with
the lagging member. The flag is now a mask of the members that must be sealed, computed for each grant until the
chunk serves. In the others an operator removed one member while another was rolled back. That gives up two copies,
so the simulator now aims both at one machine. A failed disk no longer excuses a member, since its data may be
intact. One more seed was stuck: `cleat node remove` refused the member that the first recovery waited for.

The simulator's rule that a replica never goes back on what it reported had to change, since the rolled-back
replica now keeps its ID. The rule is suspended only for the replicas of that drive, and only at the transaction
that verifies their chunk.

**The rolled-back disk may be the only old member that saved a membership change.** This was first accepted as too
unlikely, and then seed 33640 lost acknowledged writes that way: one old member was paused during the promotion, the
replaced one never receives the new record, and the new member reported 0.2 ms after the other three.

| Option | Verdict |
| --- | --- |
| A promotion waits until a second old member has saved the record | One ordinary failure at that moment would stop the chunk |
| Verification waits for every node | One dead node would stop every chunk after a restore |
| **Members save a record at once when its learner changes, and verification also waits for that learner** | Chosen. One more save of `chunk-records` for each move, which nothing waits for |

What remains: no step waits for these saves. A loss still needs a rollback and a stale restore, and now also that
the new member or both other old members fail to save the record, by crashing during the save or by an I/O error.
