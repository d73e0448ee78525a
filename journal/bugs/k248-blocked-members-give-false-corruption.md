# K248: Blocked members gave a false `corrupt data`

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** A read failed although two members that were not lost had the block.

**Cause.** K138's fix counted every blocked backup as lacking the block.

**Fix.** It counts so only if the other backup is lost. Otherwise the read waits.

**Test.** `test_blocked_members_give_false_corruption`.
