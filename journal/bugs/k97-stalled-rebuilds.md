# K97: Chunks stayed on two copies

**Found by** independent tests of the controller (model-run).

**Symptom.** A rebuild never began or never ended, although a spare node was idle.

**Cause.** The controller took a heartbeat for proof that a node works, and a learner for proof that a copy runs.

| Case | Fix |
| --- | --- |
| A member is in a crash loop, reaches only the controllers, or has a disk whose writes hang | `LagMonitor` times how long it has been out of sync. After `rebuild_delay` and 5 s, it is replaced as soon as it is down, stalled or cut off from the primary |
| The target's disk hangs, or the target is in a crash loop | It is cancelled after 30 s without progress, and ranks behind other targets |
| Unavailable chunks hold the copy slots | A copy without progress costs no slot: after 5 s if the cause is known, otherwise after 60 s |

A hung image write did not show in the log's latency, so the node now reports a [stalled disk](k21-hung-recovery-source.md) as a latency of 5 s.

**Rejected.** A clock for each node: a partition has two sides, and only a chunk knows which one serves. Replacing every member that is out of sync for that long: a catch-up at
`copy_rate` may take longer. Cancelling the learner of an unavailable chunk: it keeps its progress, and may be the source of a forced recovery.

**Cost.** Stalled copies that resume exceed `max_copies_per_node` until they end. `copy_rate` still holds.

**Second fix.** An independent test of this fix (model-run) found that a target whose links pass only small packets was never replaced. A list of causes is never complete,
so progress now decides: a learner whose offset stands still for 60 s of service gives way to another target, and so does an overdue member. A learner in sync that does not save
its record counts too. Without another target the copy stays, and keeps its blocks. A very slow copy looks the same, so the timeout doubles with
each failure of the other target. That was not enough for a low `copy_rate` ([K257](k257-paced-copies.md)).

**Tests.** `StalledRepairTest`, `test_unusable_node_is_never_rebuilt`, `test_hung_rebuild_target_is_never_replaced`, `test_unavailable_chunks_hold_copy_slots`.
