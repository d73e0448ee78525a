# K326: `--merge-only` forced a chunk that had just lost a second replica

**Symptom.** `cleat volume force-recover --merge-only` could rebuild a chunk from one replica, which may lack acknowledged writes.

**Cause.** The command asks for a plan, and then for the recovery of the listed chunks. Only the command filtered the plan. The controller
decided again at the second request, so a chunk that lost another replica in between was forced.

**Fix.** The controller enforces the restriction, in the same step that changes the chunks. If a listed chunk no longer has two replicas, it refuses the whole request.
The restriction is a method of its own, `kForceMerge`. An older controller would ignore a new field, but answers an unknown method with an error.
The command now also prints the sources that the controller used, and not those of the earlier plan.

**Tests.** `MergeOnlyRecoveryTest`.
