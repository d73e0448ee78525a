# K119: A node that restarted without a leader could not serve

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** A backup restarted while it was cut off from the controllers. The primary's death then stopped the chunk.

**Cause.** `Startup::Run` starts the shard only after a registration, and peers relay neither registrations nor assignments.

**State.** Open, and no fix was tried.

**Test.** `test_restarted_node_cannot_serve_without_leader`, an expected failure.
