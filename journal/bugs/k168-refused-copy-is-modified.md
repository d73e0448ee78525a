# K168: a copy of a running node's directory was changed before it was refused

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** The start failed as it should, but had rewritten `identity` and merged the logs.

**Cause.** Only the registration looked for a running process, and it needs an open store.

**Fix.** A start asks before its first write. That costs one round trip. A controller of an earlier release cannot answer, and then refuses only the registration.

**Test.** `ClusterIdentityTest.CopyOfARunningNodeIsRefusedBeforeAnyWrite`.
