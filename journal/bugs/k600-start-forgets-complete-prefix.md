# K600: A handover left the old primary without a floor to offer

**Found in** CI, where `test_damage_without_checksum_overwrites_good_block[lost-write]` failed in about one run of three.

**Effect.** A stopping primary handed over to its only current backup, whose disk was then lost. The old primary returned with a damaged table sector, beside a lagging member that refused
the damaged blocks. V4 lets that member take a floor, but none was offered, and no write completed until the lost disk returned. Without damage, writes waited for the whole copy.

**Cause.** A follower forgot `complete_seq` at every start, because the new epoch might be a forced recovery or a membership change. The first probe of the epoch restored it. Since direct
handovers, a stopping node starts its successor's epoch and exits, often before that probe.

**Fix.** The primary already decides whether its own value survives the new epoch. The start message now carries the epoch of that value, in a field that only probes used. A follower that has
started that epoch, or a later one, has missed no such event, and keeps its value. Release 0.2.0 sends zero and ignores the field. No new value is computed, so the model's rule that a replica knows a lower bound
still covers it. A replica stores the first value of each epoch at once, as it did the first after a zero: a kept value can be below a checkpoint that the start has copied.

| Rejected | Why |
| --- | --- |
| The stopping node waits for a probe | A crash leaves the same state |
| The follower infers the value from its own start, since it and the primary then hold the merged log | It covers missed epochs too, but no primary has computed that value, so the model does not cover it |
| The primary offers its checkpoint | As in [K19](k19-restart-forgets-floor.md): the absent member may have a floor itself |
| Seal replies carry the value | They have no room that 0.2.0 would skip |

**What remains.** A replica still has no value from the start of a membership change, a restore or a forced recovery until the first probe, and likewise if it or its primary has missed an epoch.

**Tests.** `StaleSectorTest.OtherBlocksServeAfterHandoverToTheLostMember`, `FloorRulesTest.Start*CompletePrefix*`.
