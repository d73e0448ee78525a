# K1120, K1121, K1124: Further failures of seeds with clones

**Found by** the simulator with `--faults clones`, in about 11,500 seeds. K1124 showed once its audit checked the size of each remaining image.

| Bug | Seeds | Symptom | Cause | State |
| --- | --- | --- | --- | --- |
| K1120 | 4 | A snapshot failed within a second, with all chunks serving | It failed with the pending one that it had waited for ([K668](k668-pending-snapshot.md)), however briefly | Fixed: only after a wait of 5 s, so it still ends within its command's 30 s |
| K1121 | 1 | A shared layer that was truncated within its summaries was never replaced | A new clone expected only the size of an unfrozen image | Fixed: it takes the source's |
| K1124 | 6 of 600 | An image had more blocks than its data | The old slots of partly written blocks are punched after the last sync, and a crash loses or undoes that | Open. It is at most one slot for each block. A durable list of them, as for discards, would add a sync and a state entry to each such checkpoint, and was not built |

**Tests.** `SnapshotTest.CreationSurvivesTheTimeoutOfASnapshotThatItHasBarelyWaitedFor`, `LayerTest.CloneFindsTruncationWithinTheSummary`, and the expected failure `LayerTest.PowerLossKeepsNoOldSlot`.
`StructureDamageTest` damages each kind of stored structure on all members in turn, with a scrub between them. It found nothing.

## K1125: what remains (open, untraced)

With these fixes and the stricter audit, 6 of the first 5,000 seeds failed. None showed a wrong answer.

| Seed | Violation |
| --- | --- |
| 2706, 4256 | A snapshot is not listed, although no plan named it. In 2706, two disks were wiped 0.3 s after its creation, and an older backup was restored before the forced recovery, so probably no record of it survived |
| 2803 | After read errors and a restore, the status advises emptying an intact drive |
| 3673 | A clone that has lost two members is never recovered |
| 4785 | After read errors, an image keeps 368 KiB, which is more than two slots for each written block |
| 4989 | A learner is given up for records that a rollback has removed, although no disk was rolled back |

Before the fixes, one seed also broke the monitor's rule on stable records, at the second forced recovery from a copying survivor. Another reached `merge_lacked_acknowledged_record` after read errors alone.
