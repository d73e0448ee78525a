# K647: merges waited for writers that were gone

**Found by** an independent test of the core (model-run).

**How it showed.** The volume's record listed a process that was not its writer. With one member down and another restarted, the chunk then waited without a bound.

| Cause | Fix |
| --- | --- |
| An open was listed before its fences, and a signal ended the process without a close | The entry is *opening* until the size check, which is now the open's last step. A merge that waits only for such entries removes them, and their size checks fail. They block no deletion or import |
| A fenced writer's report listed it again after its successor had closed | The record has the epoch of the last closed writer |
| A close went first to a paused leader, and that call took the whole time that the process waited | It goes to all controllers after 50 ms, and a timeout counts as a possible election |

Ignoring an opening entry without removing it is unsafe: the merge may lack its fence, and its open would then succeed (`ABORTED_OPEN_COMPLETES` in the model). So is skipping a writer above the merged log's
writer epoch, because a rollback removes the fence too.

**Cost.** One more etcd transaction for each writer's open. A merge beside an interrupted open takes up to three heartbeats. A writer's process waits up to 6 s instead of 2 s for controllers that do not answer.

**Tests.** `WitnessTest.InterruptedOpenIsNotAwaitedAndStartsAgain`, `LateOpenOfAClosedWriterIsNotAwaited` and `FencedWriterIsNotListedAgain`, and `VolumeUseTest.WriterThatClosesAfterALeaderPauseIsClosed`.
With real processes: `test_interrupted_open_blocks_witness`, `test_fenced_writer_is_listed_again` and `test_close_report_is_lost_after_leader_pause`.
