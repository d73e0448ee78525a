# K709: copies of layers and of clones fill their target

**Found by** independent tests of snapshots and of clones (model-run).

**Symptom.** A drain copied a replica of 272 MiB, reported as 136 MiB, to a node with 233 MiB free, again and again. A node that had been down during four clones copied all four at once, and completed none.

**Cause.** The reported size omitted the table pages, of which each layer may have 20 MiB. An absent member of a clone was an empty member, whose catch-up no rule of the controller limits.

**Fix.** The reported size includes the table pages of frozen layers. An absent member stays an empty member only if its last reported free space holds this clone and the earlier ones that it lacks.
Otherwise it counts as lost, and is rebuilt where it fits.

**Failed attempt.** Always counting it as lost fixed the reproduction, and failed `CloneTest.MemberThatWasDownMakesAQuorumAfterAnotherDiskIsLost`: after one more lost disk, the clone needed a forced recovery.

A node that is full already stays an empty member too: one simulator seed lost its quorum otherwise.

**Limit.** A leader that has never heard from the absent node does not know its space, and keeps it as an empty member.

**Outdated sizes.** `test_node_that_missed_clones_keeps_free_space` still failed in 1 of 23 runs: it writes and clones within about a second, so the source's size and the node's free space were outdated.
`CloneReplicasResponse` now carries the clone's size, and the node must also have space for what its chunks have gained since its last report. `CloneSpaceTest` shows both deterministically.

**Cost.** `cleat volume info` shows more used space for a volume with snapshots. A clone whose third member did not fit has no second copy to fall back on until the rebuild.

**Tests.** `test_copy_of_layers_fills_target`, `test_node_that_missed_clones_keeps_free_space`.
