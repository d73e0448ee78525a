# K9: a restore, a rolled-back disk and a removed member gave a stale read

**Found by** the simulator (seed 100024), which then excluded the case. An independent test of real processes (model-run) showed it.

**How it showed.** Only A and B had a write. B's directory was restored from a copy, and A was lost together with etcd. After the metadata restore
the operator removed A, as `cleat status` advises, and B and C served the earlier data.

**Cause.** The restored record of B was as old as its disk, so no check saw the rollback. The first merge after a restore needs every member
for that reason, but excuses a removed one.

**Fix.** That of [K2](k2-undetected-rollback.md): B sees that its log is another file, which needs no metadata. Its replica then counts
only with both other members. The chunk waits, `cleat status` names B, and `cleat volume force-recover` lets the operator accept the loss.
A graceful stop in a restored record exempts no copy, because it may be an earlier stop.

**Second fix, for a rollback in place.** The summary that every node stores now has each node's boot count. A node's first registration after a restore
records the last boot that its disk knew of. If a summary has a later one, verification gives the member an unused disk ID, as an ordinary registration would have.
The first design made the node exit and register again, which leaves it down wherever nothing restarts it. The fix costs 30 bytes of summary for each node,
and a new summary at each restart.

**What remained.** B may be rolled back in place without passing a restart that a surviving node has seen, and the
controller may have lost [the positions in its memory](k179-restore-rollback-late-mount.md). Nothing that survives then differs from a run in which the write never happened.
This file concluded that the removal must let B and C serve. That was the wrong guess: the chunk can wait in both runs.

**Third fix.** The first merge after a restore needs all three members. A lost member stays required until `cleat volume force-recover`, which the status gives.
The exception is a pair of members whose processes are those of the backup, or their disks' first: a rollback takes a restart.

| Option | Result |
| --- | --- |
| The primary counts only members that have caught up since their start | Rejected. A restore activates every replica again, so any process that has ever restarted would count as unconfirmed. A replica that was rolled back to before its first epoch would count as confirmed. The controller could not tell which chunks wait |
| The controller keeps the lost member in the required mask | Chosen. It needs no change to chunkservers, and the status is exact |
| The decision is the existing forced recovery from one survivor | Rejected. Writes are acknowledged out of order, so each remaining log can have writes that the other lacks. It also needs a third rack |
| The decision keeps both members, and merges their logs | Chosen. It loses nothing unless a disk was rolled back. It fences the writer, and the abandoned replica never votes again |

**Cost.** After a restore in which a member is lost and another has restarted since the backup, each affected volume needs one command, and its writer must reopen.
A member whose rollback was detected counts as lost, so it needs the command too.

The boot counts in the summaries stay: only they reveal that two members were rolled back.

**Mistakes in the advice.** An independent test (model-run) followed the status literally.

- The command also forced the volume's chunks that had lost two members, and one returned stale data without any rollback. The simulator's operator had
  filtered the plan, which no real operator could do. The status now gives `--merge-only`, which applies that filter in the command. A chunk that loses a second member
  between the command's two requests is still forced, since the request names only chunk indexes.
- `cleat node remove` waited for the forced recovery without saying so. The status now gives `--no-wait`, and the progress line reports unavailable chunks.

**Tests.** `test_command_from_status_forces_sole_survivor`, `test_removal_waits_silently_for_forced_recovery`,
`RollbackRestoreTest.RemovalOfTheThirdMemberNeedsAForcedRecovery`, `RestoredBootCountTest` and `test_restore_with_rollback_and_removal_loses_write`.
The simulator now combines a restore with a removal and a rollback on different machines, and fails if a replica counts as lost in a run without damage or a removal.
