# K1366: a killed command with a writer's credential follows later commands

**Found by** an independent test of the operator's tools (model-run), on real processes.

**How it showed.** `snapshot create` with a writer's credential was killed while its request was delayed. An administrator created and deleted a snapshot of that name, which then reappeared.

**Cause.** `ChangeLedger` compares a ticket only with those of the same credential, and with opens only for administrators.

**Failed attempt.** A writer's attempt was also refused after an administrator's later attempt on its volume, or a later open. Nothing yielded to its next attempt, so frequent commands starved it ([K1451](k1451-starved-writer-command.md)). That was undone, and the bug is open.

**What a fix needs.** Other requests must yield to the writer's next attempt. The ledger does not check that a writer's request names its own volume, so one writer could then delay the commands of every volume.
With that check, it could still starve the administrators on its own, unless the yield is limited. That was not built.

**Tests.** The two `CopyOfAWritersCommand` tests of `LateRequestTest`, and `CopyFollowsNoCommandOfAnotherWriterCredential`, are expected to fail.
