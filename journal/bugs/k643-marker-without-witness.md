# K643: a snapshot's cut had no witness

**Found by** two independent tests, of the core and of the operator's tools (model-run).

**How it showed.** With one member down, a snapshot was created. The two others crashed, and one was rolled back by some milliseconds. The merge dropped the markers, and the snapshot then had later writes.

**Cause.** A marker is acknowledged to the leader, and the merge asked only writers.

**Fix.** The leader is the witness of its markers. A primary reports its stable `seq`. The leader accepts that only while the chunk's epoch is current, which is what the writer's seal does, and adds it to every later answer
to a merge. The transaction that ends the round stores the positions for later leaders. That covers cuts, descriptions, deletions and an import's guard. A forced recovery clears them.

- They are kept apart from the closed writers' acknowledgments, which count as proof that a writer has reported since a restore.
- The first design compared all epochs at the end of the round. With many chunks and continuous handovers, such a round might never end. Keeping each position in memory from its report needs no such moment.
- A primary of 0.3.0 reports no `seq`. Its position counts as beyond every record of that epoch, so a merge waits for the third member until a later epoch has started, which the leader now requests ([K870](k870-marker-without-seq.md)).

**Cost.** Two more integers for each chunk in the record of a volume with snapshots. No further transaction or message.

**Tests.** `WitnessTest.LeaderRevealsRollbackOfASnapshot`, `LaterLeaderRevealsRollbackOfASnapshot` and `SnapshotNeedsNoThirdMember`, the simulator's mutation `markers_without_witness`, and
`test_rollback_moves_cut_of_snapshot` with real processes. The model `rollback_markers` shows the loss with `MARKER_OF_ENDED_EPOCH` and `MARKER_NOT_STORED`.
