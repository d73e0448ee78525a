# K882: a modified client gets its volume's limit from each disk

**Found by** an audit of the manual (model-run). **Open.**

**Cause.** Clients charge the volume's shared buckets themselves. A disk sees only its own requests, and refuses those beyond the whole limit.

**Failed attempt.** Each of three disks allowed a third of the limit. The reproduction then passed, with 300 reads against its bound of 375. But an unmodified writer of one chunk got 18.5 writes/s of its limit of 50,
against 50.7 before (one run each). `test_volume_limits.py` did not notice that.

| Considered, not built | Obstacle |
| --- | --- |
| The disks charge the shared buckets | A chunkserver has no route to the primaries of other chunks |
| Heartbeats report each volume's use, and the controller lowers the disks' limits | It is a new control loop on the path of the leases |

**Test.** `test_modified_client_gets_limit_from_each_disk` is expected to fail.
