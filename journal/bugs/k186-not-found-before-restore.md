# K186: an empty etcd said that a volume did not exist

**Found by** an independent test of recorded histories (model-run).

**Symptom.** After the loss of etcd, one node joined on an empty directory. Opens then failed with "does not exist".

**Cause.** Empty metadata was recognized only by having no nodes.

**Fix.** A cluster that has never had a volume also counts as empty once its leader has refused a node of another cluster. A wrong name then times out there.

**Test.** `RestoreAfterCrashTest.EmptyEtcdWithANewDiskDeniesNoVolume`.
