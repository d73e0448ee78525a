# K229: A copy hid the primary's hung disk

**Found by** a simulated scenario for a suspicion (model-run).

**Symptom.** The primary's disk completed reads but no writes. One backup was partial, and the other had just returned. Writes waited for 63 s, the whole copy.

**Cause.** Each step of any backup's catch-up counted as progress of the writes.

**Fix.** A primary releases its epoch if nothing commits and an operation of its disk has taken 5 s.

**Cost.** None known.

**Failed attempt.** That alone gave 74 s: the grant alternated between the hung member and the partial one. It also needs the rotation of [K227](k227-lossy-former-primary.md).

**Tests.** `SlowRecoveryTest.CopyFromThePrimaryDoesNotHideItsHungWrites`.
