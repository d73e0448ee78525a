# K1120, K1121, K1124: Further failures of seeds with clones

**Found by** the simulator with `--faults clones`, in about 11,500 seeds. K1124 showed once its audit checked the size of each remaining image.

| Bug | Seeds | Symptom | Cause | State |
| --- | --- | --- | --- | --- |
| K1120 | 4 | A snapshot failed within a second, with all chunks serving | It failed with the pending one that it had waited for ([K668](k668-pending-snapshot.md)), however briefly | Fixed: only after a wait of 5 s, so it still ends within its command's 30 s |
| K1121 | 1 | A shared layer that was truncated within its summaries was never replaced | A new clone expected only the size of an unfrozen image | Fixed: it takes the source's |
| K1124 | 6 of 600 | An image had more blocks than its data | The old slots of partly written blocks are punched after the last sync, and a crash loses or undoes that | Open. It is at most one slot for each block. A durable list of them, as for discards, would add a sync and a state entry to each such checkpoint, and was not built |

**Tests.** `SnapshotTest.CreationSurvivesTheTimeoutOfASnapshotThatItHasBarelyWaitedFor`, `LayerTest.CloneFindsTruncationWithinTheSummary`, and the expected failure `LayerTest.PowerLossKeepsNoOldSlot`.
`StructureDamageTest` damages each kind of stored structure on all members in turn, with a scrub between them. It found nothing.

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
