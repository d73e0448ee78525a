# A restore undid a resize

**Found by** the project's simulator, which then repeated the resize. An independent test of the operator's tools (model-run) showed the loss.

**Symptom.** A volume grew from 15 to 20 GiB after the backup. After the restore it had 15 GiB, and a write at 18 GiB was out of range, with a healthy status.

**Cause.** Only etcd had the size. A restore inferred it from the chunks that nodes reported.

**Fix.** Every node saves a *cluster summary*: the nodes, the sizes, the deleted volumes and the last forced recovery. The leader sends it when it changes,
but only to a node whose own summary it has merged, so the knowledge survives a second restore. A resize first announces its size there, and takes
effect once two members of the last chunk have saved it. After a restore, an open, and a request beyond the size, wait until two of those members have reported.

Chunks that the size needs and no node has reported wait for every node, since a stopped one may have them. If no disk is missing then, they were never
created, and are created. Otherwise they need a forced recovery. Until then the volume cannot be opened, and the status warns.

**Options not taken.** Rounding every restored size up to whole chunks changes sizes that were right. Saving the size after the resize leaves a window in which
a client can write beyond the saved one. Sending each size only to its volume's nodes needs a second mechanism for [K8](k8-history-before-forced-recovery.md) and [K58](k58-deleted-volume-revived.md).

**Wrong guess.** At first every reported size counted. A resize that was interrupted after its announcement then looked like lost chunks to the next leader. Sizes now count
only in summaries from before the restore, or if they are marked as carried over from one.

An independent test of the metadata (model-run) then found the same across a restore (K142): etcd was lost between the announcement and the transaction, and a disk had been
replaced since the backup, so the new chunk needed a forced recovery. A summary now tells an announced size from a stored one, and the chunks of the former are created
(`ResizeThatEtcdNeverStoredNeedsNoForcedRecovery`). A resize that timed out may thus take effect at a restore.

**Cost.** A resize waits for two small file syncs, and fails while the last chunk has fewer than two running nodes. Each deletion, resize or forced recovery, and at most once
a second a new volume or node, sends every node about 17 bytes for each volume, and costs it two syncs. Complete reports carry the summary too.
A resize by an earlier release is covered once the upgraded nodes have saved a summary.

**Tests.** `PartialChunkRestoreTest`, `SummaryRestoreTest.Grown*`, `test_restore_hides_writes_after_small_resize`. The simulator no longer repeats the resize, and accepts no `out of range` after it.
