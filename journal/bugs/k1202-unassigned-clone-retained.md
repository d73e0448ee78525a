# K1202: A restore retained a clone's replica that had never been a member

**Found by** the simulator, in seed 2803 with `--faults clones`.

**Symptom.** After a metadata restore, the status said that a node had started too late and might have lost writes, and advised emptying its intact drive. The node kept the replica, and could get no other of that chunk.

**Cause.** The node had created a replica for a clone (X13), and left the source chunk before the clone got its members. So no chunk record ever named that replica. A restore retains an unassigned replica
that no record explains, unless it was never sealed. But a cloned replica begins with the sealed epoch 1.

**Fix.** A replica without a record that has sealed only epoch 1 is explained if the verified chunk has a cloned member. No primary has had that epoch, and that member began with the same contents.

**Limit.** Without a cloned member, the replica is still retained, as it could have the only copy of the clone's base. That is so after a forced recovery, and if all three members were replaced before the node returned.

**Test.** `CloneTest.RestoreRetainsNoClonedReplicaThatWasNeverAssigned` fails without the fix.

## K1262: the remainder

**Found by** the simulator: five of 18,750 seeds with `--faults clones` gave that advice for an intact drive. That they had the limit above as their cause was inferred, and [K1410](k1410-rolled-back-member-explains.md) gives the same advice.

**Fix.** A replica with a record is explained by any member that was added after that record and before the next restore. A replica that has sealed only epoch 1 now gets the same rule, as if it had the chunk's first record.
The volume's ID tells which restore came next. No record of descent is needed, as this file had claimed.

**Still retained.** If every member was added after that restore, or is the source of a forced recovery, the replica may have the only copy of the clone's base. So it is for any replica.

**Wrong guess.** The first version took a forced recovery's source for an old member, since its `added_version` is 1.

**Tests.** `CloneTest.RestoreRetainsNoUnassignedReplicaOfARebuiltClone`, which was an expected failure, and `RestoredReplicasTest`.
