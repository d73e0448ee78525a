# K213: a forced recovery that lost its survivor never ended

**Found by** the simulator (seed 5937 of commit 2ccb142).

**Symptom.** A chunk had two intact members with all its data, and no primary. `force-recover` listed nothing.

**Cause.** Only the survivor may be the primary until the controller has stored that the chunk serves (F1). The survivor was rolled back before the new members had saved that, and a restore brought the
requirement back. A disk that is lost at that moment has the same effect without a restore.

**Fix.** The status counts such a chunk as having lost its quorum, and `force-recover` lists it. If both new members are intact and one has started, which is the condition for serving, the command only ends
the requirement. Otherwise it starts again from the most recent replica that has data.

**Rejected.** Ending the requirement without asking the members would let two empty replicas serve zeros.

**Tests.** `ForcedRecoveryTest.RecoveryThatLostItsSurvivorIsFinishedWithoutLoss` and `RecoveryWhoseSurvivorIsRolledBackBeforeTheCopyIsRepeated`.
