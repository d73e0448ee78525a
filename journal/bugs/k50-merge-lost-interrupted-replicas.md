# K50: the merge of logs turned interrupted creations into lost replicas

**Found by** an independent test of the upgrade (model-run).

**How it showed.** All chunkservers of 0.1.0 were killed during a resize, and started as the next release. They reported the new
replicas as lost, so a chunk never served and no writer could open the volume.

**Cause.** A shard's assignment version says that it has created every replica up to that version (M2). The merge kept the highest
version of all shards, which also covered replicas that a slower shard had not created yet.

**Fix.** The merged log keeps each former shard's version, and a chunk is judged by that of its own shard. The next stored version
replaces them, and follows the creations in the log.

**Rejected.** The lowest version. A shard stores one only when it creates or deletes a replica, so it can be old, and a replica that
another shard had lost would be created again, empty and with a vote.

**Cost.** None. A directory that an earlier release has already merged keeps its one version.

**Tests.** `LogMigrationTest.EachShardKeepsItsVersionUntilTheNextIsStored`, and the reproduction `log_merge_loses_interrupted_replicas`.
