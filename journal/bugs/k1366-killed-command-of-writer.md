# K1366: a killed command with a writer's credential followed later commands

**Found by** an independent test of the operator's tools (model-run), on real processes.

**How it showed.** `snapshot create` with a writer's credential was killed while its request was delayed. An administrator created and deleted a snapshot of that name, which then reappeared.

**Cause.** `ChangeLedger` compared a ticket only with those of the same credential, and with opens only for administrators.

**Fix.** A writer's attempt is also refused after an administrator's later attempt on its volume, or a later open.

**Cost.** Nothing yields to its next attempt, so it is repeated for as long as such changes are more frequent than its round trips.

**What remains.** A writer's command overtakes no request of another credential. The ledger does not check that a writer's request names its own volume, so one writer could otherwise delay the commands of every volume.
With that check, it could still starve the administrators on its own, unless it yielded to them as opens do. That was not built.

**Tests.** The two `CopyOfAWritersCommand` tests of `LateRequestTest` fail without the fix. `CopyFollowsNoCommandOfAnotherWriterCredential` is expected to fail.
