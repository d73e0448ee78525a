# K259: a rolling restart made a node count as unreachable

**Found by** `test_saturated_client_link_completes_no_reads`, on a busy machine.

**Symptom.** A node was reported as unreachable just before a volume was created, and 18 handovers followed, presumably by the balancer.

**Cause.** Its probe failed because the only witness was stopping.

**Fix.** A failed probe is no evidence if its witness has stopped or restarted.

**Test.** `PartialPartitionTest.WitnessThatStopsDuringAProbeMakesNoNodeUnreachable`.
