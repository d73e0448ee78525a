# K685: `inspect --export` omitted intact blocks, and did not sync

**Found by** an independent test of the status and the runbook (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Zeros for everything below a layer whose summary is damaged | Without the summary, every table page of the layer counts as damaged | The command rebuilds the summary in memory from the pages that are not zeros. The usual verified read then exports the replica, with its records and its shared layers |
| A clone without a log had zeros for its shared blocks, and no missing ranges | Inherited blocks and absent pages were taken for holes | They are listed as missing. A clone is recognized by its `seq` values, which begin above 2^32 (Y8) |
| No export had the shared blocks once the source had overwritten them | Only the top of each stack of layers was exported | Each layer with blocks that a later one hides gets a file of its own |
| An empty directory after a power loss | No sync | Each file, its directory and any new parent are synced |

| Rejected | Why |
| --- | --- |
| Export a replica with a damaged summary like one without a log | It discards what the log knows of the other layers, so a lost table page of the head would show an older block as current |
| Join a clone to its source's files by their layer numbers | Only the log names the source. Another volume's layer can match, and would give wrong data |
| Export the whole contents of each snapshot | With 256 snapshots, that needs up to 256 times the space |

**Limits.** Without its summary or its log, a table page that was overwritten with zeros looks like one that was never written. The command fails and names such a replica. Without the log, a clone's chunk that was never written has no file.

**Cost.** An export without a log needs up to twice the space of the images. Their present contents are written first.

**Tests.** `test_damaged_summary_hides_intact_blocks`, `test_salvaged_clone_lacks_unlisted_blocks` and `test_export_is_not_durable`.
