# After a restore, a chunk served its history from before a forced recovery

**Found by** the project's journal ([rollback-and-restore.md](../rollback-and-restore.md)), which called it impossible to cover. An independent test of the operator's tools (model-run) showed it.

**Symptom.** A forced recovery replaced two members. Its survivor was then rolled back, and the new members were stopped during a restore. The three old
members agreed with the backup, and served old data. The same happened without a rollback or a forced recovery if two members were replaced while down and the third was drained.

**Cause.** Three agreeing members were final. If one lacked its replica, every node had to report, but only those that the backup or a record named.

**Fix.** The [cluster summary](k10-restore-undoes-resize.md) gives every node the names of all nodes, and the version of the last forced recovery. After a forced
recovery that is later than the backup and than a chunk's record, that chunk waits for every node, and the status names one. In the reported case no running
chunkserver had seen the recovery, but the controllers had. So a controller keeps the summary of metadata that it discards, as leader or as standby, and a restore over
live metadata keeps its nodes.

**Wrong guesses.** The forced bit of a record is cleared once the chunk serves, so a standby's copy no longer had it; the source's marker stays. The version was at first
only in memory, and a simulator seed restarted the leader after the restore. It is now in the cluster record too. An independent test of the metadata
(model-run) then found that a forced recovery without a source did not count (`ChunkThatAForcedRecoveryCreatedEmptyOutlastsASecondRestore`).

**Second fix.** This file claimed that nothing could know of the recovery once the controllers had restarted. That held only because they wrote nothing down. Each controller now saves its summaries
in a directory of its own, within 100 ms of a deletion or a forced recovery, and otherwise at most once a second. A standby builds its summary from the cluster, node and volume records alone, and after a restore it sends its summaries to each leader.
The summaries have the log positions, so this covers the same case of [K9](k9-restore-rollback-removal.md). It costs each controller one small synced write a second under load.

**What the cluster cannot know.** Let every node that ran during or after the recovery be stopped or rolled back, and let every controller that saw it be stopped too, or have lost its directory with etcd. Then the backup and
each running disk have the same bytes as if all machines had stopped before the recovery. This file concluded that nothing could be done, but the operator knows which machines exist.

**Third fix.** `cleat metadata restore` requires `--nodes`. No chunk is verified or force-recovered, and no volume reports its size, until every node has reported or is removed. The shortcut for three agreeing members is gone.
The controller refuses a list that is empty, repeats a name, or lacks a node of the backup. A listed node that the backup has as removed is awaited, since it may have rejoined.

| Option | Result |
| --- | --- |
| The command adds the listed nodes to the backup's entries | Rejected: an older command would restore without a list |
| Check every node for each chunk | Rejected, by estimate: thousands of nodes times the 8,192 reviews of a slice would stall the leader for seconds. Each tick lists the nodes that may still report, and a chunk checks only those |
| Two members of the last chunk confirm a volume's size | Removed: after a forced recovery, the old members confirm the old size |
| Delete the node names from the summaries | Rejected: the likeliest wrong list is the backup's own, and the summaries then still name the later nodes |
| Wait whenever any two disks were replaced since the backup | Rejected if all members hold their replicas and no forced recovery is known: routine replacements would stop every chunk |

**Cost.** One stopped node holds back every restored chunk, and every open, until it is started or removed.

**Fourth fix.** After a mistaken `replace-disk` of both later members, the old history was verified, and waited for a forced recovery. That merged the two old members
even after the later ones had returned (independent test, model-run). It is now refused while a node retains an unexplained replica of the chunk, until `--discard-replicas-on`.
Comparing all logs, as for a sole survivor, was rejected: a learner's uncommitted record would refuse an ordinary merge. The later replicas can only be exported
(`MergeOfTheOldMembersIsRefusedWhileALaterHistoryIsRetained`).

**Fifth fix.** A model-made audit noted that a list which omits two stopped, intact disks was enough for the loss. One more witness exists: the machine that ran the command. `force-recover` now saves the cluster's summary beside its
configuration file, before and after the recovery. `metadata restore` sends it, and it is stored in the cluster record if it is newer than the backup. Each leader then treats it like a controller's own summary, so it names the later nodes, their boots, the
recovery and its lost snapshots.

| Option | Result |
| --- | --- |
| Refuse an older backup without consent | Rejected: it is usually the only one, so the operator consents, and the loss is the same |
| Record deletions too | Rejected: the file outlives a deliberate return of all machines to copies, and the status would then advise deleting a live volume. An undone deletion returns a volume, and loses nothing |
| Send the file to the running controllers instead of storing it | Rejected: their restart before the verification would lose it |

It costs one file, and the summary's size in the cluster record after such a restore.

**Sixth fix.** An independent review (model-run) found that the argument below covered only a forced recovery of which no evidence is left. Four kinds of evidence were ignored:

| Evidence | Now |
| --- | --- |
| The machine that ran `volume delete` | It saves the deleted IDs in a `.deletions` file. The objection above was weak: only a backup from before both the deletion and a deliberate rollback is affected, and the volume is then withheld, not deleted |
| A stopped controller with its state directory | `metadata restore` fetches each controller's summaries, and stores the latest with the restore. It is refused while one does not answer, unless `--lost-controllers` lists it |
| A disk with a damaged store, which the restore gave up without reading its summary | Its registration carries the summary |
| A disk that joined after an earlier restore of the backup, and so looked like a rehearsal's | It counts once an older disk or a controller has seen that restore too |

Letting the leader await the controllers instead was rejected: one that is lost after the restore would need a further command. A deletion costs two more queries and a synced file, and a restore needs every controller or a flag.

**Seventh fix.** An independent test of the argument below (model-run) found more evidence that was ignored or destroyed:

| Evidence | Now |
| --- | --- |
| A writer that opened after the recovery, and still runs | It reports the recovery's writer epoch, which the leader stores. While no chunk's record has reached it, the volume's chunks wait for further nodes or for a forced recovery |
| The `.recovery` and `.deletions` files, which a rehearsal through the same configuration overwrote | Each keeps the last summary of every cluster and restore, up to 4 MiB |
| A deletion whose command was killed before it wrote the file | A repetition of the command writes it |
| A large summary | See [K1110](k1110-large-summary-ignored.md) |

A writer reports every 3 s, and no chunk is verified for one lease, so it is heard in time if it reaches the leader. It can delay only its own volume.
[K1230 and K1233](k1230-k1233-ignored-recovery-evidence.md) add the summaries and the readers to that rule. A client that holds a deleted volume open is no witness of the deletion either.

**Eighth fix.** The finder of K1230 made three more proposals.

| Proposal | Result |
| --- | --- |
| Keep the record in the credential directory too | Done, for deletions as well. The file's name has a checksum of the configuration's `controllers`. One file for all would let a cloned cluster's deletion withhold a live volume |
| Write the file in a repeated `force-recover` | Done ([K1361](k1360-k1361-incomplete-recovery-record.md)) |
| Add each chunkserver with an issued credential to `--nodes` | Rejected after a trial, by passing that list. It reveals the stopped members, as the `no-witness` variant shows. But a credential does not show that its node ever ran. With one spare name, the restore of an intact cluster served nothing until `cleat node remove` of that name. Once the operator removes the new members too, the list is no evidence |

It costs a second synced file for each such command. A failure to write that copy is not reported, since the directory may be read-only by design.

**Tests.** `NodeListRestoreTest`, `WitnessedForkRestoreTest`, `test_restore_serves_history_before_forced_recovery`, and
`HideForcedRecovery` in the simulator, which catches the mutation `trust_agreeing_members`. `HiddenForkRestoreTest` has an incomplete list and no witness.
For the sixth fix: `test_restore_undoes_deletion`, `NodeWithADamagedStoreRevealsIt`, `ControllersSummaryInTheRequestRevealsIt` and `DiskFromAfterAConfirmedRestoreRevealsADeletion`.
For the seventh: `HiddenForkBesideWriterTest` and `test_deletion_under_another_restore_replaces_record`. The tests without a witness now close their writer.
For the eighth: the `other-config` variants of the two reproductions, which fail without it, and `test_restore_ignores_deletion_in_cloned_cluster`.

## What remains

Take two histories. In one, all machines stop just after the backup. In the other, a recovery follows, and then each of its traces is lost. The first must serve, so the second does too if a restore's inputs are the same in both.
These are all the inputs of `RestoreMetadata` and `RestoreVerifier`:

| Input | It shows the recovery, unless |
| --- | --- |
| The backup | It is older. The runbook asks for a new one after a recovery |
| `--nodes` | It omits the new members, or the operator removes them as lost. In the first history, let the same nodes be lost without a replica of the chunk, which must then serve |
| A disk's chunk records, summary and boot count, also of a damaged store | The disk is rolled back, lost, or stopped and not listed |
| A controller's memory and state directory | Both are lost. The restore refuses to omit a controller otherwise |
| A client's report | It opened before the recovery, has ended, or does not reach the leader within a lease |
| The two `.recovery` files | The restore runs elsewhere, or the command was killed after its commit and not repeated |

The `no-record` variant removes them all, and is expected to fail. Members that start later [retain](k53-late-replicas-deleted.md) their replicas, and the status warns. The same argument holds for a deletion.

It does not cover these cases, in which some evidence is left:

- Only a client knows of the recovery, or 0.3.0 ran it, and another chunk has its writer epoch ([K1310](k1310-other-chunk-hides-recovery.md)).
- The recovery followed an earlier restore that no older disk or controller has seen ([K1360](k1360-k1361-incomplete-recovery-record.md)).
- The credential directory has its record under other `controllers`. A cloned cluster leaves the same bytes.
- A deletion followed an earlier restore of the same backup, and no older disk or controller has a summary [from under that restore](k1042-rehearsed-deletion-adopted.md). A rehearsal in a separate cluster leaves the same bytes, and must not withhold a live volume.
