# K123: A rebuild did not finish under load

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** After a handover, a widely written chunk stayed on two copies for as long as its load lasted.

**Cause.** Each copy round outlasts the records that the source retains, so `LogSync::StartEpoch` copies again. A floor would end the rounds, but a
learner ignores the offer until it has started the epoch.

**State.** Open, and no fix was tried.

**Test.** `test_learner_never_starts_under_load`, an expected failure.
