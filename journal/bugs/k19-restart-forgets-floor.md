# K19, K20: A second failure made a chunk wait for a whole copy

**Found in** the project's manual, and then shown on real processes: 26 s and 19 s for 320 MiB at 100 Mbit/s.

**K19.** One backup lagged, the other died, and the primary restarted. `complete_seq` was only in memory, so the primary had no floor to offer.

**Fix.** Every snapshot now carries it, and a replica logs one at least after each 8 MiB of records. An earlier value is still true, and the start of an epoch stores any reset of it. So a
restarted replica is in the state of a paused one, which the model covers. The wait is now 0.9 s.

**Rejected.** Offering the primary's checkpoint, which needs no new state. The dead member may have a floor itself, and the protocol cannot assemble a chunk from two partial replicas.

**Cost.** One snapshot of up to 6 KiB for each 8 MiB written.

**After a new epoch.** An independent test (model-run) found that a follower's start stores zero, which a lightly written chunk never replaced. A write then waited for 27.7 s.
The first value after a zero is now stored at once, which costs one snapshot for each start.

**K20: only the lagging survivor reaches a controller.** It got the grant and had to copy first. [Sealed heartbeats](k119-restart-without-leader.md) now let a peer relay without acting for the node.
At first, only a shard with a chunk's only current replica asked for that relay. [K222](k222-member-without-controller.md) made it general. A lagging grant holder releases its epoch once the current member's lease is renewed.

**K20's other cases are open.**

| Case | Why |
| --- | --- |
| One survivor is outdated and the other partial | Each has only a part of the data. The primary would have to read through its backup, and two members would have gaps at once, which the merge rules exclude (P2). Starting from the records' headers alone fails too: a checkpoint turns a missing payload into damage |
| An incomplete upgrade | Release 0.1.0 cannot open a log with a floor |
| A membership change, a restore, a forced recovery | The two holders of a floor are not known to stay members. The model's `FLOOR_IN_PROMOTION` loses a copy |
| Overflow files are exhausted | The second copy of a new write has no space |

**Tests.** `test_restart_after_new_epoch_forgets_floor`, `PartialStallTest.IsBoundedIfOnlyTheLaggingMemberReachesAController`, `PartialReplicaTest.RestartedPrimaryOffersAFloor*`, `test_second_failure_waits_for_copy`.
`PartialReplicaTest.DISABLED_OutdatedAndPartialMembersServeDuringTheCopy` is the expected failure of K20.
