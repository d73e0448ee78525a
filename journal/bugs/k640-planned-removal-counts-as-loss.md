# K640: a planned removal counted as a declaration of loss

**Found by** an independent test of an audit's leads (model-run).

**How it showed.** `cleat node remove` retired a healthy node. The power failed, and one other disk came back without its last write. After 12 s the chunk
served the old page, although the leaving node had the write on an intact disk. In a second form, a reboot of the leaving node made one damaged block permanent.

**Cause.** `IsDeclaredLost` derived the loss: the node is being removed, and does not run now. The record did not say whether the operator had given up its data.

**Fix.** `NodeRecord.is_declared_lost` stores the declaration. `node remove` sets it only if the node is down, or does not answer a probe, and a repeated command
decides again. A registration, a heartbeat from running shards, or a cancelled removal clears it, since the node then acknowledges new writes. Every user of
`IsDeclaredLost` follows: the witness, the repair of damage, the restore and the forced recovery.

**Cost.** If a node is lost during its planned removal, a chunk that needs it waits until the operator repeats the command, which the status names. Its other replicas are still rebuilt.

**Tests.** `WitnessTest.PlannedRemovalDoesNotEndTheWait`, `RepeatedRemovalOfAStoppedNodeEndsTheWait` and `NodeThatReturnsAfterItsRemovalIsNoLongerLost`.
With real processes: `test_planned_removal_ends_wait_for_intact_holder` and `test_planned_removal_gives_up_last_good_block`.
