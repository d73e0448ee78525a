# K1010 to K1013: Gaps in the origins of unverified blocks

**Found by** an independent test of [V6](k911-k913-unverified-images.md) (model-run).

| Bug | Symptom | Cause | State |
| --- | --- | --- | --- |
| K1010 | A second snapshot kept an outdated hole, and `volume verify` called it identical | A layer has its own copy of each hole, which the digest of its changes omits | Fixed: a snapshot is compared whole while any member has origins, and after a finding in an earlier one |
| K1011 | After one member had caught up by a copy, the cluster was healthy, but the failure of the third stopped all reads. A rolling upgrade sufficed | The two had a common origin until a scrub, which could take a day | Narrowed: that scrub now runs at `copy_rate`, and the chunk is degraded until it ends |
| K1012 | Both backups in turn copied the primary's outdated block, with a healthy cluster before each step | The same, and a copy overwrites without a comparison | Open. The attempt, the fix of K1011, leaves the chunk degraded and then damaged after the first copy, which stops a rolling restart. Two drains still succeeded: the status was healthy just after the first, and a drain ignores damage |
| K1013 | Data of 0.2.0 that 0.3.0 had upgraded was served without a comparison | 0.3.0 rewrites the table and stores no mark | Open. `volume verify` is an upgrade step |

| Rejected, without being built | Why |
| --- | --- |
| K1011: origins for each copied range | The state entry has no field for them, and the copied ranges are those that a database uses most |
| K1011: serve if the only present peer agrees | That is the wrong answer of K292 |
| K1012: refuse the second copy | The chunk would stay on two members until an operator acts. It is the next thing to try, for the differing blocks alone |
| K1013: give origins to every replica of 0.3.0 | Nothing tells which of them had version 1, so every cluster would pay for K1011 |

**Cost.** For data of 0.2.0 or earlier, the first copy of a chunk is followed by a read of the whole chunk on all members, so a rolling restart takes longer. Each of its snapshots is read whole.

**Tests.** `test_second_snapshot_keeps_outdated_hole`, `test_reads_of_upgraded_volume_wait_for_third_member`, and the expected failure `test_two_copies_replace_both_intact_blocks`. K1013 needs the programs of 0.3.0, so it has none.
