# K251: A merge leaves out the only holder of a floor

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** After V4, the third member returned undetectably rolled back by one write. The chunk stopped, with no data lost.

**Cause.** The merge takes a floor for proof that both other members hold the log through it. The damaged primary passes on no damage while both answer.

**Open.** No fix was tried. The primary would have to learn that the other two cannot rebuild the log, and go on serving beside the partial one.

**Test.** `test_merge_excludes_only_holder_of_floor`.
