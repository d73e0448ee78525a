# K1253: the simulated operator failed correct runs

**Found by** a search of the default seeds, on intermediate commits.

| Seed | Violation | Cause | Change of the simulator |
| --- | --- | --- | --- |
| 22505 | The status advises to empty an intact drive | The operator had given up that node's later writes in a forced recovery. After a restore the node retained them, and the status said so, which was true | Such a node may be emptied, like a damaged one, after the same audits. Any other intact drive is still a violation |
| 45888, 64228 | No progress after the faults | A restored chunk had lost a member, and the status asked for a forced recovery. The operator refused, because the writer had written since the restore. But the primary from before the restore had acknowledged those writes, so the writer was [no witness](../../src/replication/README.md#witnesses) | Only a write from after the chunk's verification counts |

The other failures of that search are [K1250](k1250-cancelled-write-ends-witness.md), [K1251](k1213-k1251-k1252-lifetime-of-forks.md) and [K922](k922-record-damaged-after-witnessed-start.md).
