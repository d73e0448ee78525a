# K215: A client that reached only standbys learned of no failover

**Found by** an independent test of recorded histories (model-run).

**Cause.** Only the leader gave routes, and the standbys were cut off from it.

**Fix.** After 2 s the client lists its epochs, and a standby answers if it knows a later one.

**Rejected.** A standby that takes the leadership may reach no chunkserver, and would stall every volume for one client's sake.

**Second fix.** Such a client still hung if it did not reach the primary either. The standby listed no relays, and the client restarted its timeout of the primary after each
slow poll, since leases expire without a leader. While etcd shows a leader that nodes reach, a standby now answers for the current epoch too, lists both backups, and tells the client to keep its timeout.

**Cost.** Each poll still waits 2 s for the leader, so each relay that is tried takes that long.

**Tests.** `PartialPartitionTest.StandbysThatDoNotReachTheLeaderName*`, `test_failed_links.py`, `test_standby_relays.py`.

**The second fix needs one upgraded chunkserver.** An independent test of failovers (model-run) saw the hang with upgraded controllers and clients, while all chunkservers ran
282ee11. Their heartbeats lack `controller_address`, so the leader records no `leader_address`. A standby then cannot tell that nodes reach the leader, and names only later
epochs. It has no address to relay to either. This is no regression, and the code is unchanged. One write, on real processes with four chunkservers, twice for each row:

| Upgraded from 282ee11 | The write |
| --- | --- |
| Nothing | Times out after 30 s. The next one succeeds once the partition ends |
| The controllers and the client | The same |
| Also one backup | Completes in 2.1 to 2.2 s |
| Instead of the backup, the chunkserver with no replica | Completes in 2.1 s |
