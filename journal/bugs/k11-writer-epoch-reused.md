# A reused writer epoch dropped acknowledged writes

**Found by** the project's own journal, which listed the undetected rollback; an independent test of the operator's tools
(model-run) showed the loss in three ways.

**Symptom.** After `etcdctl snapshot restore`, or two restores under a reset clock, the status was healthy, 20 of 20 acknowledged
writes of the next writer were absent, and the earlier writer was not fenced.

**Cause.** The sequencer took a fence at the current writer epoch for a retry, whoever sent it, so the new writer's request IDs
looked like duplicates. The epoch was reused because:

1. A node's version was compared with the current one, which a new term's own transactions had raised again.
2. A restarted node had forgotten its version.
3. A transaction in progress committed in the restored etcd, and stored the latest version there.
4. The restore trusted the command's clock.

**Fix.** The chunkserver is safe by itself: a fence carries a random token, and succeeds only if that token raised the chunk's
epoch. Only one record in a chunk's history raises it to a given value, so at most one open gets an epoch. The primary holds the token
only in memory. After a failover it cannot tell, and the client takes the next epoch. A fence without a token, from an older client, is refused if
the epoch has writes.

Then each cause: (1) a term skips 2^16 to 2^17 versions and records the gap, so a lost version lies in a gap or above the
current one; (2) nodes save their version; (3) a transaction requires a key of the previous one to be that recent, and a
new leader checks its cached copy likewise; (4) the controller compares the clocks, and uses the later one.

**Options not taken.** A stored token changes the request table, which is in checkpoints and in block copies to older peers. A token in the
request ID's high bits leaves 16 bits. A key that every transaction writes would serialize them, and older controllers refuse
unknown keys. A read at the known revision within the transaction misses `--bump-revision`.

**Left.** The version is saved in the background, so a node that loses power may forget the last one. If a rollback loses whole
terms, a lost version falls into a new term's range with a probability of about that term's transaction count over 2^16.
The token covers both for writer epochs. An older client is not protected from an earlier writer that has not yet written.

**Cost.** An open after a forced recovery, or during a failover, can take a second round. One 4 KiB write on each node for each heartbeat
that brings a new version. One more etcd read in an election. A volume's deletion no longer overlaps other transactions.

**Tests.** `SequencerTest.OnlyOneOpenGetsAWriterEpoch`, `ClusterIdentityTest.ReusedWriterEpochLosesNoWrite` and
`RestoreUnderAWrongClockIsRefused`, and `EtcdRollbackTest`.
