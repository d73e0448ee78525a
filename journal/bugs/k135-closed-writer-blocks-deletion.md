# K135: a writer that had ended normally blocked deletion

**Found by** an independent test (model-run) of the fix for [K6](k6-deletion-of-open-volume.md).

**Symptom.** After `cleat bench`, or a close during an election, `volume delete` needed `--force` for ever.

**Cause.** The benchmark killed its workers before they had closed, and a close tried each controller only once.

**Fix.** Workers close before their last message. A writer's close is repeated for up to 6 s while a standby answers.

**Cost.** A close during an election takes as long as the election.

**Test.** `test_closed_writer_blocks_deletion` fails without the fix.
