# K1193: a new leader can still take a running node for stopped

**Found by** an independent test of the controller (model-run). It is a remainder of [K1086](k1086-new-leader-lacks-reports.md).

**How it showed.** The leader and one standby of five controllers were paused. Through the other three, `node replace-disk` succeeded for a running node, in 3 of 3 runs. With three controllers it did in 0 of 4. The node's next heartbeat cancelled the permission, so no data was at risk in these runs.

**Cause.** Beside paused controllers, a node can need longer than `kFirstHeartbeatTimeout` (2.5 s) to find the leader. One acceptance came after only 1.0 s: by reading, a relayed heartbeat sets `has_complete_report` without `is_up`, which ends `IsDiscoveringNodes`. Also by reading, `node remove` declares such a node lost.

**Status.** Open, with no test in the repository. No fix was attempted.
