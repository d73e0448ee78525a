# K1193: a new leader took a running node for stopped

**Found by** an independent test of the controller (model-run). It is a remainder of [K1086](k1086-new-leader-lacks-reports.md).

**How it showed.** The leader and one standby of five controllers were paused. Through the other three, `node replace-disk` succeeded for a running node, in 3 of 3 runs. With three controllers it did in 0 of 4. The node's next heartbeat cancelled the permission, so no data was at risk in these runs.

**Cause.** Beside paused controllers, a node can need longer than `kFirstHeartbeatTimeout` (2.5 s) to find the leader. One acceptance came after only 1.0 s: by reading, a relayed heartbeat sets `has_complete_report` without `is_up`, which ends `IsDiscoveringNodes`. Also by reading, `node remove` declares such a node lost.

**Fix.** For its first 10 s, a leader takes a node that it has not heard for stopped only on evidence: its running peers have all withdrawn from it, or a later process of it has been refused. Until then the two commands get a retryable error.
A relayed heartbeat no longer ends `IsDiscoveringNodes`.

**Rejected.** A longer `kFirstHeartbeatTimeout` would delay creations and snapshots after each election beside a stopped node. A call from the leader to the node's address needs connections in a direction that firewalls may not allow.

**Cost.** Just after a restore, nodes have no peers, so the removal of a lost one waits until 10 s after it. With the default lease, the verification waits longer anyway. The commands' timeout is now 25 s.
A node that reaches no controller for over 10 s counts as down, as at any other time.

**Tests.** `DiskOfNodeThatFindsTheLeaderSlowlyIsNotReplaced` and `NodeThatFindsTheLeaderSlowlyIsNotDeclaredLost` of `NodeDiscoveryTest` fail without the fix.
