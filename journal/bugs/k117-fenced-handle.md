# K117: calls on a fenced handle succeeded

**Found by** an independent test of fencing (model-run).

**Symptom.** After another writer's open, `cleat_get_size`, a retry of a complete write and an empty write succeeded.

**Cause.** Only a chunk tells a writer that it is fenced, and these calls reach none.

**Fix.** They ask chunk 0, as does a call that is out of range or lacks space. If it does not answer within 2 s, the call returns its own result,
which is still true.

**Rejected.** The controller's writer epoch also rises with a failed or repeated open, so it proves nothing.

**Cost.** One round trip for these calls, or 2 s while chunk 0 is unavailable.

**Test.** `test_fenced_handle_calls_succeed` fails without the fix.
