# One node's version froze the cluster

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A disk from a cluster on which a restore had been rehearsed was added to the real one. The controller took its version for proof of a
rollback, froze the metadata, and all I/O stopped until a restore. In plaintext mode one malformed heartbeat did the same, and a version
near 2^64 made the restore's floor overflow.

**Cause.** A restore keeps the cluster ID, and any sender's version counted, even that of a node that had never registered.

**Fix.** A disk that the metadata names still freezes it at once. Any other is refused if most nodes are up, since they would have seen the lost
versions too. If they are not, a lease's duration after the election, it freezes the metadata: it may be the only witness. A version more
than 2^53 ahead is invalid.

One heartbeat with a real node's ID still froze it. Such a heartbeat now needs the cluster ID, and is refused while that node and most others are up. A real witness
keeps being refused, counts as down after 3 s, and is then believed (`ClusterIdentityTest.OneMalformedHeartbeatFreezesNothing`).

That left the same heartbeat for a node that is down. Now no heartbeat freezes the metadata: its sender is told to register again, which
names its disk (`MalformedHeartbeatOfANodeThatIsDownFreezesNothing`).

**Clones.** A clone of a real disk that had run in the copy has the real disk's ID, and still froze the cluster. It is now treated like an unnamed disk if this leader has had
heartbeats from the original, which had no lost version, or if its version is 2^30 ahead, as after a rehearsed restore (`ClonedDiskTest`).

**No bug.** A clone that has run on a snapshot of etcd still freezes the metadata if it replaces an original that has been down since before the election.
Let the copy be called the real cluster, and the real one its rollback: the disk and etcd have the same bytes, and that disk is the only witness.

**Cost.** A rollback that only new nodes can show is detected about 12 s later.

**Tests.** `ClusterIdentityTest.DiskFromACopyOfTheClusterIsRefusedAndFreezesNothing` and `RollbackToBeforeTheNodesJoinedIsDetected`.
