# K157: A moved directory was distrusted after a graceful stop

**Found by** an independent test (model-run) of the fix for [K2](k2-undetected-rollback.md).

**Symptom.** After `cleat dev down`, one directory was moved and another node's disk was replaced. Two intact replicas ran, but the chunk stayed unavailable.

**Cause.** Only the leader records a graceful stop, and the controllers had stopped first. `Startup::DetectCopy` then needs a reply of the member whose
disk was replaced.

**State.** Open, and no fix was tried. `282ee11` does not have it.

**Test.** `test_graceful_stop_distrusts_moved_directory`, an expected failure.
