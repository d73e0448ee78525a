# K684: the absent member with the last good copy was replaced

**Found by** an independent test of the status and the runbook (model-run).

**Symptom.** A block was damaged on both running members. After `rebuild_delay`, a copy with that damage replaced the third member. When its node returned, reads failed although its disk had the block.

**Cause.** `MustKeepMember` kept a member that lags or runs on another disk, but not one that is down.

**Fix.** A damaged chunk keeps every member that is neither in sync nor lost. That also stops the promotion of a learner whose own copy has found the damage. The status names the node, and says to start it before anything is overwritten.

**Cost.** Such a chunk stays on two replicas until the node returns, the operator removes or drains it, or the bytes are overwritten.

**Tests.** `AbsentGoodCopyTest`, with damage that a read or the rebuild finds, and `test_replaced_member_with_last_good_copy_is_ignored`.
