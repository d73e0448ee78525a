# K693: no critical alert for an empty etcd, and `/readyz` succeeded for processes that could not serve

**Found by** independent tests of the status and the runbook, and of the block API (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Only a warning fired when etcd returned empty | Its leader reports no unavailable chunks | The critical alert `CleatNoLeases` |
| An idle client that was fenced, or one with a revoked credential, was ready | Only a request's result changed the readiness, and only for two codes | Each collection asks the first chunk, and waits up to 500 ms for it. A refused credential counts, until a request succeeds |
| A chunkserver whose disk the status called failed was ready | Only the controller was told of a disk that hangs or fails every read | The metrics are told too |

**Cost.** One small request for each scrape or probe of a client, which counts against the volume's limits.

**Tests.** `test_lost_metadata_stops_all_volumes_without_critical_alert`, `test_idle_fenced_writer_stays_ready`, `test_revoked_writer_stays_ready` and `test_chunkserver_with_failed_disk_is_ready`.
