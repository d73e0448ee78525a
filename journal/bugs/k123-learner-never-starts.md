# K123: A rebuild did not finish under load

**Found by** an independent test of failovers and write ordering (model-run).

**Symptom.** After a handover, a widely written chunk stayed on two copies for as long as its load lasted.

**Cause.** Each copy round outlasted the records that the source retains, so `LogSync::StartEpoch` copied again. A floor would end the rounds, but a
learner ignores the offer until it has started the epoch. The start required the records through `image_valid_at`.

**Fix.** A follower whose checkpoint is above the merged log starts without them (C4). That checkpoint shows that the epoch has served, and the resulting state is that of a
follower which started first and copied afterwards. It then logs new records, and gets its floor in the third round. The Spin model has the same rule, and passes.

**Rejected.** Offering the floor before the start, as for a voter: a learner starts no epoch with a floor, so it would still log nothing.

**Tests.** `ConvergenceTest.RebuildEndsWhenEveryRoundOutlastsTheLogOfALaterEpoch`. `test_learner_never_starts_under_load` passed already with the shorter rounds of [K87](k87-serial-table-reads.md).
