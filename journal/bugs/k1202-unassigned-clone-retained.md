# K1202: A restore retained a clone's replica that had never been a member

**Found by** the simulator, in seed 2803 with `--faults clones`.

**Symptom.** After a metadata restore, the status said that a node had started too late and might have lost writes, and advised emptying its intact drive. The node kept the replica, and could get no other of that chunk.

**Cause.** The node had created a replica for a clone (X13), and left the source chunk before the clone got its members. So no chunk record ever named that replica. A restore retains an unassigned replica
that no record explains, unless it was never sealed. But a cloned replica begins with the sealed epoch 1.

**Fix.** A replica without a record that has sealed only epoch 1 is explained if the verified chunk has a cloned member. No primary has had that epoch, and that member began with the same contents.

**Limit.** Without a cloned member, the replica is still retained, as it could have the only copy of the clone's base. That is so after a forced recovery, and if all three members were replaced before the node returned.

**Test.** `CloneTest.RestoreRetainsNoClonedReplicaThatWasNeverAssigned` fails without the fix.

## K1262: the remainder

The limit above is the open bug K1262. Its expected failure is `CloneTest.RestoreRetainsNoUnassignedReplicaOfARebuiltClone`. No data is lost, and the status tells the operator to save the replica first.
Five of 18,750 seeds with `--faults clones` gave that advice for an intact drive. The three that were read (10979, 12294 and 15614) had a forced recovery of clones and then a restore. That they have this cause is inferred from that.
No fix was attempted. It needs a record that the rebuilt members descend from a cloned one, or the restore could delete the only copy of the clone's base.
