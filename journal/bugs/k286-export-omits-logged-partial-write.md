# K286: an export omitted a logged write into a damaged block

**Found by** an independent test of damaged disks (model-run).

**Symptom.** `cleat inspect --export` gave zeros for such a write until it was checkpointed, and listed the whole block as damaged.

**Cause.** Of a damaged block, it read only the fragments in the image.

**Fix.** It splits the block at the bounds of the fragments and of the logged records, and reads each part.

**Test.** `test_export_omits_logged_partial_write`.
