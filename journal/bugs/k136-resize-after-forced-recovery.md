# K136: a fenced writer could write to the chunks of a later resize

**Found by** an independent test (model-run) of the fix for [K60](k60-forced-recovery-fence.md).

**Symptom.** After a forced recovery and a resize, the old writer's write to the new chunk was acknowledged.

**Cause.** The recovery raised the writer epoch of each chunk, but a new chunk takes the volume's.

**Fix.** The recovery raises the volume's too.

**Cost.** None.

**Test.** `test_resize_unfences_writer_after_forced_recovery` fails without the fix.
