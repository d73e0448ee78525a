# K80: A leader that served nobody kept leading

**Found by** independent tests of replication and of operations (model-run).

**Symptom.** A leader that reached etcd but no chunkserver, or that was killed whenever it began to lead, stopped all I/O beside two healthy standbys.

**Cause.** Only the etcd session decided who led. A restarted process replaced its predecessor's key before the session could expire.

**Fix.** A standby takes the key (`LeaderMonitor`) if it keeps refusing the heartbeats of more nodes than the leader serves, or if the holder restarts twice
within a minute. That is as safe as an expired session, since every transaction compares the key's revision. A leader that still reaches
a standby stays, and serves through the relay of K81.

**Rejected.** A leader that resigns when it hears no node cannot tell a partition from a cluster that is down, so leaders would cycle. It also
misses a leader that hangs before its term begins.

**A mistake.** Two quick restarts of most nodes first looked like 2 s of refusals, and deposed a healthy leader, as an independent test (model-run) showed.
A registration now ends a node's series (`test_node_restarts_depose_leader`).

**Cost.** One or two more etcd writes in each term. A leader that needs over 4 s to begin can be replaced; each successor gets twice as long.

**Second fix.** Only heartbeats counted, so a new cluster kept an isolated first leader. Registrations now count too while the metadata has no node (`FirstLeaderTest`).

**Tests.** `LeaderFailureTest.Leader*`, `test_isolated_leader_stops_cluster`, `test_leader_crash_loop`.
