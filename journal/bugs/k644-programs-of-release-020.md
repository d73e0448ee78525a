# K644, K645, K646, K321, K322: programs of release 0.2.0 beside later ones

**Found by** independent tests of user reports (K644, K645) and of the operator's tools (K646), all model-run. K321 and K322 were listed with 0.3.0.

| Bug | How it showed |
| --- | --- |
| K644 | A client of 0.2.0 that opened `VOLUME@SNAPSHOT` read the live volume |
| K645 | On a clone, a reader with `O_RDWR` missed the returned writes of a writer of 0.2.0 |
| K646 | A restore lowered the metadata's format, so chunkservers of 0.2.0 joined a cluster with snapshots, and writes failed |
| K321 | Beside a leader or primary of 0.2.0, a rollback in place lost an acknowledged write |
| K322 | A writer with an acknowledgment from a primary of 0.2.0 was no witness, so a merge waited |

**Cause.** 0.3.0 served 0.2.0 through special cases, one for each feature. Each bug is a case that was missing, or that no code could supply.

**Fix.** 0.2.0 is refused, and the special cases are deleted.

- A registration and every open without `supports_snapshots` fail with the upgrade path.
- A heartbeat of 0.2.0 gets `kFenced`, the only code that ends that process. With any other, it would continue as a backup that cannot log a snapshot's marker.
- A client fails a request that a primary of 0.2.0 acknowledges.
- A leader stores format 3 when its term begins, and a restore stores it too. No earlier controller can then lead.
- A handle that was open before the upgrade passes those checks, so `cleat status` names it. Its close still counts as evidence of nothing (`has_all_acknowledgments`).

Raising the transport version was rejected: 0.3.0 has the same one, and the handshake requires equality, so that would end rolling upgrades.

**Cost.** An upgrade from 0.2.0 must pass through 0.3.0, clients included. The controllers cannot be downgraded. Nothing changes on the data path.

**Tests.** CI has no build of 0.2.0, so `WitnessUpgradeTest` gives requests their old form: `OldChunkserverCannotRegister`, `RunningOldChunkserverIsStopped`,
`OldClientCannotOpen`, `StatusNamesAnOpenHandleOfAnOldClient`, `ClientRefusesTheAcknowledgmentOfAnOldPrimary` and `RestoreOfAnOldBackupKeepsTheFormat`.
