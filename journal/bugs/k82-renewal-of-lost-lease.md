# K82: The controller renewed a lease that its holder had lost

**Found by** an independent test of replication (model-run).

**Symptom.** With a round trip of 1.7 s between a primary and the controllers, its chunk stalled without end. A rolling restart of the
controllers stalled the chunk of a cut-off primary for 31 s.

**Cause.** The node dropped each response after 1.5 s, while each request renewed the lease. Each new leader assumed that its predecessor had just renewed every lease.

**Fix.** A heartbeat names the last response that came in time, and a node that misses them counts as down. After a timeout the node measures the
round trip, and raises its timeout to at most 3 s. A new leader asks a silent primary through a peer for the rest of its lease (`PeerProber`).

**Rejected.** A timeout that doubles blindly delays the search for a new leader. Backups that withdraw from a primary without a lease
would also stop counting it for the next quorum.

**Cost.** After lost responses, a renewal takes one more round trip.

**Later cases.** Leaders that each lasted under 1.8 s never probed. The cluster record now says whether a term has lasted 2.5 s, which costs one transaction, and the successor of a shorter one probes after 0.3 s
(`ShortTermsDoNotExtendAnExpiredLease`). Probing that early in every term would end leases that resume after an outage of etcd. [K211](k211-handover-extends-inherited-lease.md) is another case.
A review (model-run) found that a probe without any answer marked a node reachable; it now changes nothing (`UnansweredProbesDoNotMakeANodeReachable`).

**Tests.** `PartialPartitionTest.PrimaryThatGetsNoHeartbeatResponseIsReplaced` and `.ChangesOfLeaderDoNotExtendAnExpiredLease`,
`test_late_heartbeat_replies_stall_chunk`, `test_leader_changes_extend_expired_lease`.
