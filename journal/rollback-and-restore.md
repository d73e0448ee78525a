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

That wait was limited to 500 ms and ignored a failed write, because a full disk must still take part in the moves
that free it. [The last section](#waiting-for-the-saves) replaces it.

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

## Waiting for the saves

No step waited for those saves, so a rollback and a stale restore still lost writes if the new member, or both other old
members, failed to save. Having been wrong once about "too unlikely", we looked for an argument instead of odds. With
members A, B, C and a learner L that replaces C, a stale membership is harmless as long as every committed write is on
both A and B, since the first recovery seals all three. Only L's vote can break that.

| Option | Verdict |
| --- | --- |
| The primary's save must succeed | It is the disk that may be rolled back |
| The controller withholds the new members from the primary until L has saved them | If L dies then, the promotion must be undone, and a saved record that never took effect misleads in the other direction |
| After a restore, merge four logs when the record has a learner | A second recovery protocol, for the rarest path |
| Every member saves before it votes | Correct, but each promotion stalls for two file syncs |
| **L's acknowledgments count only once L has saved its promotion, and the promotion starts only once A, B and L have saved L's name** | Chosen. The primary no longer waits for a save. Until L has saved, a write needs both A and B |

If L has voted, it has the new record, and one of A and B still names L, so verification asks it.

**Saves now have to succeed on a full disk.** The file was replaced through a temporary one, which needs free space. It is
now two files, overwritten in turn, and a change of members does not change their size.

**Writing the argument down found another loss**, which needs no failed save. C is replaced while it is down, then B
is replaced and deletes its replica and its record, and A is rolled back. A and C agree on the old membership, and
B's "I have no such replica" counted as an answer. A missing replica now means that a later record may exist anywhere,
so verification waits for every node. That is rare enough that one dead node does not stop all chunks, which was the
objection to waiting for every node always. Keeping deleted replicas' records would avoid the wait, but they would never
be freed, and a wiped B has none.

What no design can cover: if A is rolled back and both other current members are stopped and unknown to the backup, nothing
that runs knows of them. The manual therefore says to start the chunkservers first. [Later](bugs/k8-history-before-forced-recovery.md), any other node or a
running controller came to know of them.

`PromotionRestoreTest` has one test for each rule. The test for the full disk also found that a full member with no
possible replacement blocked the drain of another member.
