# K882: a modified client gets its volume's limit from each disk

**Found by** an audit of the manual (model-run). **Open.**

**Cause.** Clients charge the volume's shared buckets themselves. A disk sees only its own requests, and refuses those beyond the whole limit.

| Considered, not built | Obstacle |
| --- | --- |
| Each disk allows its share of the limit | An unmodified client with one busy chunk would get a fraction of its limit |
| The disks charge the shared buckets | A chunkserver has no route to the primaries of other chunks |
| Heartbeats report each volume's use, and the controller lowers the disks' limits | It is a new control loop on the path of the leases |

**Test.** `test_modified_client_gets_limit_from_each_disk` is expected to fail.
