# K2: an undetected rollback lost an acknowledged write

**Found by** the simulator (seeds 3896 and 25706), whose fault was then narrowed, and listed in the manual. Independent tests of real
processes (model-run) showed both forms.

**How it showed.** Member C was down, and A and B acknowledged a write. Both stopped, and B's directory was restored from an earlier copy.
B and C merged their logs before A returned, and the write was gone from a healthy cluster. The rollback could be 200 ms long, or reach
back to B's last start if the controllers had stopped too.

**Cause.** The only evidence was B's log position, in the memory of its peers and of the leader. The leader stored it only when B registered or went down.

## First fix, in 0.2.0

The [witness](#the-witness) has replaced most of the third layer.

**Fix.** Three layers (M3, M5).

1. The leader stores each node's advanced positions about once a second, so they survive a power loss of the whole cluster.
2. The `identity` file keeps the log's inode number and creation time. A backup tool, `cp` or `rsync` creates another file, so a node knows when it runs on
   a copy, however recent. Its replicas then count in a merge only if all three members reply, until each holds everything that a current
   primary has. They also seal the current epoch, since the copy may lack a seal. A node that stopped gracefully has reported its final
   positions, so moving its directory costs nothing. `spec/rollback.pml` checks the rule, with one mutation for each of its three parts.
3. If a merge includes a member that has restarted and not caught up since, it waits up to 300 ms for the third reply. The leader delays
   such a grant for up to 3 s while the third node may be starting. A first version waited only for a member that answered pings, and so missed one that was 10 ms slower to start.

**What remained, and why.** A rollback *in place* (a block-level snapshot, or a disk that drops synced writes) is still missed if it removes only
about the last 200 ms, or 2 s when the leader stops too, and if A stays away until B and C have merged. Compare two runs. In the first, A and B
acknowledge a write, both crash, and B's disk returns to the moment before. In the second, both crash just before the write arrives.
B's disk, C and etcd are the same in both, bit for bit, because an acknowledgment waits for two disks only. In the second run two intact replicas
must serve without A, so they also serve in the first. Only a third durable witness of each write before its acknowledgment, or waiting for A after
every double crash, would close this. The first gives up the quorum of two; the second makes a power loss that destroys one machine an outage.

A writer that survives does know of its acknowledgment. It could report the loss afterwards, which was not built. It cannot prevent it: a merge
that waits for the writer never ends if the writer has stopped too. The same holds for [K9](k9-restore-rollback-removal.md).

**Rejected.** Positions in the peers' own files: the one peer that has seen them is A. A longer wait for a member that is down: it
only moves the limit, and spends the whole stall bound.

**Cost.** One etcd write a second for each busy node, at most 1,000 in all, batched 100 to a transaction. One more probe for each follower and epoch.
A failover beside a member that has just restarted takes 300 ms longer.
A chunk whose member runs on a copy made after a crash is unavailable while another member is down; if that one is lost, it needs a forced recovery.

The extra probe shifted the timing of `InterruptedCopyEndsAfterLateAppendsCloseTheGap`, which then showed an older race: during a copy, a record could pass
an earlier one that waited for log space, and take that space. It now queues behind it.

The first version never left a damaged replica out of a merge that had a copy. If the copy was the damaged one, the chunk then changed epochs for good. The simulator found that
in one of 1,500 seeds with both faults (`MergeRulesTest.MergeExcludesDamagedReplicaThatIsACopy`).

## The witness

The argument above was wrong in one point. A merge can wait for the writer, provided that the third member or an operator can end the wait too.
Requiring all three members after every restart also ends the loss, but it broke 27 of 65 recovery scenarios and the stall bound.

**Rule.** A merge of two members, one of which has crashed and not caught up since, needs a [witness](../../src/replication/README.md#witnesses).
`spec/rollback.pml` checks it in 2,382,105 states. `MERGE_WITHOUT_WITNESS` shows the loss. `LATE_ACKNOWLEDGMENT` shows that the writer's report must
work as a seal: an acknowledgment that is still in transit has to be refused. The model has one writer, and no clean stop or surviving primary.

| Question | Choice | Rejected |
| --- | --- | --- |
| What the writer remembers | The `seq` values acknowledged in the latest epoch, as runs. Each response also has the committed prefix, so there is at most one run for each write in flight | The highest `seq` alone: an ordinary gap would stop a failover. Request IDs: a later record's `completed_below` hides a missing one |
| How the primary gets it | Through the leader, which knows the open writers, and which idle writers already call every 10 s | Directly: the primary cannot call an idle writer, and cannot tell whether a rollback has removed a later writer's fence |
| A closed writer | The close stores an epoch and a `seq` for each chunk, in the transaction that it already needs | Waiting for the stored log positions: a crash just after the close would need an operator |
| A witness proves a loss, and the third member is gone | `cleat volume force-recover`, which fences the writer | Serving after `cleat node remove`: a wrong answer, given knowingly |

**Deleted.** The leader's delay of 3 s for a starting member.
The stored log positions stay. They limit what a removal can lose to the last seconds, and they are the only evidence for a closed client of 0.2.0.

**Cost.**

- The response to a write grows from 0 or 8 bytes to 32. A write needs no further I/O, message, allocation or timer.
- A failover beside a crashed member needs one report of the writer and two heartbeats. The longest stall was 1.3 s in seven power-loss scenarios of the
  outside check, on a busy machine. If the writer is idle, readers wait for up to 10 s.
- If the writer has died with the volume open, a member has crashed, and another stays down, the chunk waits for that member or for `cleat node remove`.
  A client of 0.2.0 counts as such a writer while it is open.

**Idle chunks.** A chunk without an open writer waits for nobody, and a live idle writer answers by itself. The idle chunk of a *dead* writer does wait.
Compare two runs. In the first, the writer ends a long idle period with one write to A and B, all three crash, and B is rolled back. In the second they crash
just before that write. B, C and etcd are the same in both. A marker of idleness in B's log is no help, since the rollback restores it. Only a third durable
copy of "no longer idle" would differ, in C or etcd, before the first acknowledgment. That puts the slowest replica or the controller on the write path.

**What remains.**

- K320. A reader may see a committed write whose acknowledgment has not reached the writer. After a rollback the merge lacks it, and the writer repeats it.
  Reads of its range wait for that. If the writer closes, is fenced or dies first, or needs over 5 s, the write disappears although it was read. The writer cannot
  know that it was committed, and the primary that knew is down. A reader knows, but may have ended too, and no record lists the readers.
- A restore loses the list of open writers. Each adds itself with its next report, and for 20 s a new leader accepts only evidence from after the restore.
  A writer that opened after the backup and has never reached the restored leader is not asked.

**Wrong guesses.**

- Holding all reads until every unanswered write was repeated made `IsBoundedWhileSlowDiskRestarts` stall for 3,180 ms, against its bound of 3,000. Only overlapping reads wait now.
- The wait for a witness first counted towards the 400 ms after which a floor is offered. A lagging member then gave up the last good copy of a block
  before the primary had found its own damaged.
- The volume's record listed four open writers. A dead one and several attempts to open could displace the live one, so it lists 16.
- The answer to a retry first claimed every `seq` through the highest committed one. In 2 of 5,500 seeds an uncommitted record among them then looked lost, and stopped
  a failover. The primary now searches its open records for the request. A close with writes in flight had the same fault ([K360](k360-close-claims-uncommitted-write.md)).
- An open whose answer or close was lost stayed listed, and looked like a dead writer (2 of 3,000 seeds with network faults). A client now repeats such a close for as long as it runs.
- `cleat node remove` was refused in a cluster of three racks, so the command that the status gave did not work there.
- A damaged third member could be left out although only it had a record that a retry had made acknowledged. That needs four epochs, and the model has three.

**Tests.** `WitnessTest`, `WitnessRulesTest`, `UnansweredWriteTest` and `test_undetected_rollback_loses_write`. The simulator's `roll_back_last_writes` rolls back
in place or from a copy, among all other faults, and sometimes kills the writer. It catches `merge_without_witness` and `witness_checks_only_epoch` with its first seed.

Seeds 29908 and 35362 of commit 1d2cdb5 reached the wait for a dead writer in the check with one node impaired. A writer had crashed during its open, and the check used
its predecessor, which is no witness for it. The simulator now also opens a new writer first. The members may still be unconfirmed when one is impaired.

## Copies, and programs of 0.2.0

Deleting the detection of copied directories was a mistake. Tests with real processes of both releases lost an acknowledged write in two ways that 0.2.0 prevents.
A client of 0.2.0 closes without acknowledgments, so the merge waited for nobody. A primary of 0.2.0 waits for the third member only for the trust value 2, which
no upgraded node sent. The deletion had also extended K320 to copies.

The detection is back. A merge with a copy now asks as one that lacks records, and the leader answers that only if the third member is lost. So the status and the
remedy are those of the witness. Unlike in 0.2.0, a removal then suffices unless the writer proves a loss. Rejected: sending 2 after every crash, and keeping an old
writer listed after its close. Both stop failovers after ordinary crashes, and neither narrows K320.

**What remains.** K321: beside those programs, a rollback in place has no witness, and no longer gets the delay of 3 s. K322: a chunkserver of 0.2.0 identifies
no record, so a writer cannot report on a chunk until an upgraded one has acknowledged a write. Repeating the fence would end that, and was not built. A leader of
0.2.0 relays no reports. The upgrade order (controllers, chunkservers, clients) avoids both waits.

**Tests.** `WitnessUpgradeTest`. For a copy, the simulator again requires every committed record.

## K321: wait where the evidence is missing

The section above kept two losses in order to keep failovers after ordinary double crashes. That was the wrong trade, and one of them was a regression.
Restoring the delay of 3 s would only have moved the limit. One rule replaces it: without evidence, a merge waits for the third member or for `cleat node remove`.

| Missing evidence | Choice | Rejected |
| --- | --- | --- |
| A closed writer identified no records | The volume's record says that its acknowledgments are *complete*. A record of 0.2.0 lacks that mark, which also covers a close under a leader of 0.2.0 | Keeping the writer listed: it would block a deletion. An expiry once the stored positions cover the close: a member that is down reports none |
| A primary of 0.2.0 asks for no witness | The leader withholds its grant. An upgraded member can take it | `required_member_mask`: status, backups and removals all take it for a restore |
| A restore has lost the list of writers (the rest of K2) | Evidence from before the restore never suffices | The limit of 20 s, which is deleted |

**Cost.** After two members crash and one stays down, more chunks wait: those of a volume that no upgraded writer has opened, and those
without a write or an open since a restore. A failover after one crash waits for nothing.

**What remains.** A primary of 0.2.0 that already has its grant merges without a member that stops at that moment, and a leader of 0.2.0 applies only its own
delay. Both are the behavior of that release, and have no test. K320 is unchanged: the same rule would disqualify every writer with an unanswered write,
which after a crash under load is every writer.

**Tests.** `WitnessUpgradeTest` and `RestoreTest.RollbackKeepsTheWriteOfAnUnlistedWriter`.
