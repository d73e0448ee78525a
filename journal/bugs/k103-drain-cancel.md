# K103: A waiting drain undid its cancellation

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** `node drain --cancel` succeeded, and the node was draining again 200 ms later.

**Cause.** The waiting command polled by repeating its request.

**Fix.** A poll changes nothing, and fails once the node is back in service, as a removal's does.

**Test.** `test_drain_cancel_is_undone`.
