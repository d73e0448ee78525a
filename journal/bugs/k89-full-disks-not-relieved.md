# K89: nothing relieved a full disk

**Found by** independent tests of full disks (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| New chunkservers got no replicas | Of three full members the first was chosen, and then rejected because the third lagged | Only members that may be replaced are candidates |
| A full replica never caught up | See [K88](k88-full-cluster-not-freed.md) | It copies holes first |
| A rolled-back disk was never rebuilt | Its obsolete replica waited for a healthy chunk, which waited for that space | A node without space for the chunk deletes it once two members are in sync and no damage is unrepaired |

Two siblings came from reading the code. With the reservations of K90, a damaged replica would keep its space in the same way, so it is unassigned first. A full member that lagged
blocked the rebuild of a dead one, and the dead one blocked its move. The rebuild now goes first: it replaces no current copy, and M1 does not need the third member.

**Cost.** On such a node an obsolete replica goes before the third copy exists. A learner on that node has always deleted it as early.

**Tests.** `FullDiskTest.NewNodesReplaceLaggingMemberAndDeadOne`, `FullDiskTest.DamagedReplicaMakesRoomForItsRebuild`, and `test_freeing_space.py`.
