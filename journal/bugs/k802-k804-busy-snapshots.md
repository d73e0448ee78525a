# K802 to K804: Snapshots and clones on busy or slow nodes

**Found by** an independent test of the core (model-run).

| Bug | Symptom | Cause | State |
| --- | --- | --- | --- |
| K802 | A truncated layer was detected after 78 s, not 10 s | Each pass checks 15 layers of a replica, and its length follows the number of replicas, not of files | Fixed: each visit checks as many layers as ten seconds of visits need to cover them all |
| K803 | On disks of 40 ms, the first read of a snapshot took 5 s and caused failovers | The wait for the cut's checkpoint counted as a hung disk read | Ended by the fixes of K706 and K707. Its test failed in 3 of 3 runs on 0.3.0, and passes in 3 of 3 now |
| K804 | A member with a disk of 300 ms got a full copy of a clone | The creation waits only 5 s for the third member, which must checkpoint first | Open. With a wait of 19 s the test passed in its one run. That was not kept: it only moves the threshold, and every clone beside a slower member would exceed the command's timeout of 15 s. Adopting the late replica needs a change of X13 |

**Tests.** `test_truncated_layer_is_detected_late`, `test_first_read_of_snapshot_replaces_primary`, `test_clone_of_busy_volume_is_copied`.
