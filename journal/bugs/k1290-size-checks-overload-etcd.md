# K1290: opening thousands of volumes at once left the cluster without a leader (fixed)

**Found by** the project's benchmark `bench/storms.py`, with 4,000 volumes and 80,000 chunks on 30 chunkservers, on a busy machine.

**How it showed.** In 2 of 6 openings of all volumes, over 3,000 opens failed after about two minutes with "no controller leader accepted the request".
The logs of one showed a new leader every 3 s, each of which lost all etcd members within a second. Chunk leases expired. It ended only when the clients gave up.

**Cause.** The size check of an open read the leader's key from etcd, once for each request. Each concurrent read takes a TLS connection of its own. Thousands of
handshakes delayed the probes and the session's renewal, so the leader lost its key. The clients then repeated their requests at the next leader, all at once.
A slow moment was enough to start that, and it sustained itself. Release 0.3.0 has the same read.

**Fix.** Concurrent size checks share one read, which starts after the last of them has arrived (`Leadership::CheckIsLatest`). No other request of a writer or
a reader reads etcd, and their transactions were already limited to eight at a time.

**Tests.** `ClusterTest.ConcurrentSizeChecksShareTheirEtcdReads` counts 4,000 reads without the fix. With it, the benchmark passed 6 of 6 openings at a load
average of about 160, four of them just after a kill of the leader. The failures had been at 70 to 110.

**Cost.** A size check can wait for one more read of etcd.
