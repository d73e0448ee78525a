# K280: a size query gave the backup's size during a restore

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** Before the nodes had reported, `cleat_get_size` of an open handle returned the size from before a resize, and a resize to less than the real size succeeded.

**Cause.** Only an open, a request beyond the stored size and a growth by chunks checked that the size was known.

**Fix.** A size query and every resize do so too.

**Cost.** They wait in that state. A mount and `cleat nbd` then use their last size, as they do without a controller.

**Test.** `SummaryRestoreTest.SizeQueriesWaitForTheNodes`.
