# K197: a killed caller's `O_DSYNC` write was confirmed and lost

**Found by** an independent test (model-run) of the fix for [K33](k33-mount-termination.md).

**Symptom.** During an outage, a process got a successful io_uring completion for the write of a killed child, and the write was lost.

**Cause.** That fix released a killed caller with a success, so that the kernel would record the new size. It wrongly assumed that nobody sees the result.

**Fix.** No call succeeds before its sync. A killed overwrite fails with `EINTR`. A call that has changed a size or a name waits, because the kernel would place
the next append at the old size after an error.

**Cost.** Those calls, and all changes in write-through mode, cannot be killed during an outage.

**Test.** `test_killed_submitter_confirms_lost_write`.
