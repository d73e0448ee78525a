# K124: A new leader gave the lease to a lagging member

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** When the primary and the leading controller died together, writes waited for a catch-up of 230 MiB, although one survivor was in sync.

**Cause.** Only the leader's memory holds `in_sync_boot_counts`, and `ShouldDeclineGrant` declines only if blocks must be copied.

**Fix.** A grant holder that is still fetching after 2 s declines, once, if another member of the merge lacks less than half as many records.
A limit on the count would not do: the 230 MiB were only 230 records. Storing the members in sync would cost an etcd write for each chunk of a restarted node.

**Cost.** Such a failover takes 2 s and one epoch more than with an informed leader.

**Test.** `test_new_leader_grants_lagging_replica`.
