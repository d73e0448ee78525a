# K51: data that should have been refused was modified

**Found by** independent tests of real processes (model-run).

**How it showed.** A chunkserver that was started on another cluster's directory rewrote its identity and merged its logs before the
refusal, so that cluster's release could no longer open it. A table page of an unknown version was taken for damage and overwritten.

**Cause.** Registration needs the store's positions, so it came after recovery, and it was the first comparison of the cluster IDs. The
table's decoder treated a wrong version like a wrong checksum.

**Fix.** Before its first write, a node sends a heartbeat with a boot count that cannot be registered. A leader of any release refuses
it, and the refusal says whether the cluster is the node's own. A table sector or an overflow file with a valid checksum and another
version is an error of its own. The store checks the first page of each image when it opens, and goes out of service at a later one.

**Cost.** A chunkserver recovers its log only once a leader has answered, so after an outage of the whole cluster the two no longer
overlap. A start reads one block of each image. A copy of a running node's directory is still recovered before it is refused.

**Tests.** `CorruptionTest.TablePageOfUnknownVersionIsRefusedAndKept`, and the reproductions `foreign_directory_is_modified` and
`unknown_image_version_is_overwritten`.
