# K1080: a command that waited for an earlier one escaped the ledger's checks

**Found by** an independent test of the operator's tools (model-run). It is a regression of [K953](k953-killed-command-follows-later-one.md)'s fix.

**How it showed.** Behind a slow resize, a killed `volume delete --force` deleted what a later writer had stored. A snapshot whose creation had timed out appeared after `snapshot list` had lacked it.

**Cause.** The ticket was checked before the wait for the volume's lock, and not after it.

**Fix.** After the wait, the execution starts only if no writer has opened the volume, and the deadline of one of its attempts has not passed. Each attempt that joins it counts, so a running command keeps its turn.

**Cost.** None for a command that does not wait.

**Tests.** `LateRequestTest.WaitingDeletionFollowsNoWritersOpen`, `WaitingCommandStartsOnlyBeforeTheDeadlineOfAnAttempt`, and `test_queued_commands.py`.
Both unit tests fail in a build that checks the opens before the wait, and no deadline after it: the volume is deleted, and the abandoned limit is set.
