# K362: a forced recovery asked for the start of a running node

**Found by** the simulator: seed 31061 of commit 1d2cdb5.

**Symptom.** A node reported its replicas after a restore, and then restarted on a damaged store. `cleat status` gave `cleat volume force-recover`,
which refused the whole volume: "node server0 has a replica of chunk 3; start it".

**Cause.** The node's earlier report still counted, and a node with a damaged store runs no shard.

**Fix.** Such a node counts as running. It blocks the source like any damaged store, until `--discard-replicas-on` names it.

**Test.** `DamagedStoreTest.ForcedRecoveryNamesNodeThatWasDamagedAfterItsReport`.
