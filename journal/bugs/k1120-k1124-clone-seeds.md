# K1120, K1121, K1124: Further failures of seeds with clones

**Found by** the simulator with `--faults clones`, in about 11,500 seeds. K1124 showed once its audit checked the size of each remaining image.

| Bug | Seeds | Symptom | Cause | State |
| --- | --- | --- | --- | --- |
| K1120 | 4 | A snapshot failed within a second, with all chunks serving | It failed with the pending one that it had waited for ([K668](k668-pending-snapshot.md)), however briefly | Fixed: only after a wait of 5 s, so it still ends within its command's 30 s |
| K1121 | 1 | A shared layer that was truncated within its summaries was never replaced | A new clone expected only the size of an unfrozen image | Fixed: it takes the source's |
| K1124 | 6 of 600 | An image had more blocks than its data | The old slots of partly written blocks are punched after the last sync, and a crash loses or undoes that | Narrowed: an update syncs its punches before it ends. The one after an interrupted update punches the other slot of every block that it changes |

**Tests.** `SnapshotTest.CreationSurvivesTheTimeoutOfASnapshotThatItHasBarelyWaitedFor`, `LayerTest.CloneFindsTruncationWithinTheSummary`, and for K1124 `LayerTest.PowerLossKeepsNoOldSlot` and `CrashTest.RepeatedCheckpointFreesTheSlotThatItsFirstAttemptHasLeft`, which both fail without its fix.
`StructureDamageTest` damages each kind of stored structure on all members in turn, with a scrub between them. It found nothing.

**What is left of K1124.** That covers an update which the next one repeats whole, as with a checkpoint. A review of the fix found three that are not: a repair whose table page is durable, a copy that resumes with a smaller batch, and a checkpoint that a full disk splits into steps.
The first is the expected failure `CrashTest.InterruptedRepairKeepsNoOldSlot`, and the others are by reading. The state entry does not say which blocks an update changes, so a fix would have to punch the unused slots of the whole image after each crash.

**Cost of K1124.** One more punch for each run of blocks in the first update after a crash or a failed update. A third sync of the image in each checkpoint or copy step that leaves a slot, as a write of part of an existing block does. No request waits for it. It was not measured on a real disk.
With `--faults slowest_survivor` (K23), 13 of 400 seeds failed without it, and 12 with it.

**A test that was wrong.** That sync gave `JitteryNetworkDeposesNoPrimary` another execution, in which it failed. It then failed with 20 of 40 seeds. In the traced one, the controller marked the delayed node slow and handed its primary over, as it should.
The test now drops the latency probes, and keeps its delays and its assertion. It passes with 60 of 60 seeds, and fails with 10 of 10 if the pings ignore jitter.

## K1125: the remaining seeds

With these fixes and the stricter audit, 6 of the first 5,000 seeds failed, and three others had failed before. None showed a wrong answer. They were traced later.

| Seeds | Violation | At fault | See |
| --- | --- | --- | --- |
| 7289 | A replica treats a `seq` as stable that no two members have held | The simulator | [K1200](k1200-k1201-simulated-forced-recoveries.md) |
| 3673, 8233 | A clone that has lost two members is never recovered | The simulator | [K1201](k1200-k1201-simulated-forced-recoveries.md) |
| 2803 | After a restore, the status advises emptying an intact drive | The product | [K1202](k1202-unassigned-clone-retained.md) |
| 2706, 4256 | A snapshot is not listed, although no plan named it | The product | [K1203](k1203-unlisted-lost-snapshot.md) |
| 4989 | A learner is given up, although no disk was rolled back | The product | [K1204](k1204-learner-retired-without-rollback.md) |
| 4785 | After read errors, an image has more than two slots for each written block | The product | [K1205](k1205-holes-copied-as-data.md) |
| 9401 | `merge_lacked_acknowledged_record` is reached after read errors alone | Not traced | On `c318a2ad`, an unreadable record also counted as that path. It now has its own, and the seed passes |

With the fixes of K1200 to K1202, 5 of the first 5,000 seeds failed: 2706, 4256, 4785, 804 and 3161. Seed 804 is K1204. Seed 3161 has the violation of K1205 after read errors, and was not traced further.
