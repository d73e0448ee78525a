# K19, K20: A second failure made a chunk wait for a whole copy

**Found in** the project's manual, and then shown on real processes: 26 s and 19 s for 320 MiB at 100 Mbit/s.

**K19.** One backup lagged, the other died, and the primary restarted. `complete_seq` was only in memory, so the primary had no floor to offer.

**Fix.** Every snapshot now carries it, and a replica logs one at least after each 8 MiB of records. An earlier value is still true, and the start of an epoch stores any reset of it. So a
restarted replica is in the state of a paused one, which the model covers. The wait is now 0.9 s.

**Rejected.** Offering the primary's checkpoint, which needs no new state. The dead member may have a floor itself, and the protocol cannot assemble a chunk from two partial replicas.

**Cost.** One snapshot of up to 6 KiB for each 8 MiB written.

**K20 is open.** If only the lagging survivor reaches a controller, it gets the grant and must copy first. Two designs were considered, and neither was built. Relaying the other survivor's heartbeats
would let one chunkserver's credential act for another. A primary with a floor would have to read through its backup, which changes D1, P2 and P5.

**Tests.** `PartialReplicaTest.RestartedPrimaryOffersAFloor*`, `test_second_failure_waits_for_copy`.
