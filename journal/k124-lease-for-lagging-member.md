# K124: A new leader gave the lease to a lagging member

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** When the primary and the leading controller died together, writes waited for a catch-up of 230 MiB, although one survivor was in sync.

**Cause.** Only the leader's memory holds `in_sync_boot_counts`, and `ShouldDeclineGrant` declines only if blocks must be copied.

**State.** Open, and no fix was tried.

**Test.** `test_new_leader_grants_lagging_replica`, an expected failure.
