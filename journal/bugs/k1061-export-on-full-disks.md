# K1061: The export of a recent snapshot waited for free space

**Found by** an independent test of the core (model-run). It is a remainder of K706, and 0.3.0 has it too.

**Symptom.** The disks filled up before a snapshot's cut was checkpointed. Its reads worked, but its export never ended.

**Cause.** Only reads overlaid the records before the cut. A list of changes needed the layer.

**Fix.** After the same wait of 100 ms, the list is that of the head, overlaid with those records.

**Tests.** `test_export_hangs_on_full_disks`, `LayerTest.ChangesAreListedWhileTheirCheckpointLacksSpace`.
