# K1365: a conditional open took its own first attempt for another writer

**Found by** an independent test of the operator's tools (model-run), on real processes.

**How it showed.** The primary was killed while it logged the fence of `mkfs` or an import. The command failed with "another writer has opened volume", although there was none.

**Cause.** After such a failover, or a resize, the open starts again with a new writer epoch. It kept the condition on the epoch from before its first attempt, which that attempt had raised.

**Fix.** A repetition requires the volume's ID and the epoch that the previous attempt got. Any other open in between still refuses it.

**Cost.** None.

**Tests.** `LateRequestTest.ConditionalOpenIsNotRefusedForItsOwnEarlierAttempt` fails without the fix. `RepeatedConditionalOpenFollowsNoOtherOpen` checks the refusal.
