# K1002: the abort of one open removed a dead writer's only witness

**Found by** a reading of the controller (model-run), which suspected a loss. It is a hang.

**How it showed.** A writer died. Its successor had fenced the chunk and reported, but had not completed its open, and a third opener was silent. The merge waited for the third member.

**Cause.** The abort removed every opening writer, including the one whose report spoke for the dead writer. The evidence was collected again afterwards, so the merge did not pass without it.

**Fix.** Only the silent openers are removed. One that has reported its fence is not awaited again, since it has no other record.

**Test.** `WitnessTest.AbortOfAnOpenKeepsTheWitnessOfADeadWriter`.
