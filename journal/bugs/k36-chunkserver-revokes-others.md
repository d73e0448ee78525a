# One chunkserver's credential could revoke any other

**Found by** the project's own journal, as the cost of keeping [revocations](../revocation.md) on the nodes.

**Symptom.** A node that started with another cluster's `revoked-credentials` revoked those IDs for good, even if it was itself refused.

**Cause.** The leader merged any list that a chunkserver's credential offered, at any time.

**Fix.** A node's list is needed only if the metadata has lost revocations, and then many nodes have the same IDs. So an ID needs two
chunkservers of this cluster, with different names in their credentials. One suffices on metadata that never had a volume, for a node of another
cluster, and in each chunkserver's first report after a restore. The names that have reported are stored, or each election would give them another turn.

**Failed attempt.** The first fix stopped trusting single reports once any two chunkservers had reported. An independent test (model-run) lost a revocation
that only the third had, and showed that this was worse than the release.

**Option not taken.** Signed revocations would need no such period, but an empty etcd has no key to check them with, and the existing lists have no signatures.

**Left.** One credential can still revoke others on those two occasions, and two credentials can at any time.

**Cost.** After a restore, the revocation record has each chunkserver's name.

**Tests.** `ReportedRevocationTest`, and `RestoreTest.RevocationOnOnlyTheLastChunkserverToStartIsKept`.

## Two credentials

The rule that two chunkservers confirm an ID is removed. Metadata that has lost revocations needs a restore, also after a detected rollback, and each chunkserver's first report then counts.
`test_chunkserver_revokes_other_credentials[two]` and `ReportedRevocationTest.IsIgnoredUnlessTheMetadataWasLost` show it.

**Cost.** A revocation that an undetected `etcdctl snapshot restore` loses now returns only from a controller that has kept running. The manual does not permit that restore.

**Still open** (`[restore]`). After a restore, a true revocation that one chunkserver alone has saved equals a forged one, unless it is signed. Signing was not built: the lists that 0.3.0 saved have no signatures,
so the leader would have to lose those revocations, or accept any list that claims to be one.

## What the removed rule covered

Its test had asserted that two chunkservers bring back a revocation that etcd has lost. A chunkserver that has saved a revocation has also seen its metadata version, so such a rollback is usually detected.
`RevocationRollbackTest.ChunkserversSupplyItAfterTheRestore` asserts that the revocation then returns. It is lost only if those chunkservers are a minority and return after the others, so that they look like disks of a copy.
`MinorityOfLateChunkserversSuppliesIt` is that case, as an expected failure. Their report equals that of two forged credentials with a raised version, so accepting it would reopen `[two]`.
