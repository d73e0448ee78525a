# K1291: the simulator took a rolled-back drive for intact

**Found by** an independent review of changed tests (model-run). A lenient form of the mutation check had only printed this failure of unmutated code.

**How it showed.** Seed 448 of `--faults forced_recovery,scatter_writes` failed with "the status advises to empty the intact drive of node server2/1".

**Cause.** The checker was wrong. `DestroyNodes` had rolled back two drives, and recorded only the second as damaged. A restore then retained the first one's replica, as documented.

**Fix.** As the review proposed, the simulated operator may also empty the first drive, if that fault has rolled it back. The audit of durability still precedes that.
