# K1410: a restore retained an obsolete replica beside a rolled-back member

**Found by** the simulator, in seed 15597 with `--faults clones` ([K1293](k1293-seeds-with-clones.md)).

**How it showed.** The status said that a node had started too late, and advised emptying its intact disk. No data was lost.

**Cause.** The node had been the chunk's newest member, and was then replaced, so only its successor showed that the chunk had its history. That successor was rolled back to before it created its replica.
The verification gives such a member a new replica with a version from after the restore, which erased that proof.

**Fix.** Before it does, the verification marks the replicas that only the earlier record explains as superseded. If the leader changes before their node's record has that, they are still retained, which is safe.

It does so only if two members hold their replicas. An independent test of this fix (model-run) noted that the marked replica could otherwise be the last copy, if all three members were rolled back.
Its four attempts did not reach that case, because the rollbacks were detected first, so the condition has no test.

**Wrong guess.** That the forced merge in that seed had skipped `SupersedeExplainedReplicas`.

**Cost.** None.

**Test.** `RestoreTest.EarlierMemberIsExplainedByAMemberThatWasRolledBack` fails without the fix. The seed passes with it.
