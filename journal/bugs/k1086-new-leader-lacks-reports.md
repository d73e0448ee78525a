# K1086 to K1088: a new leader took missing reports for values

**Found by** an independent test of the operator's tools (model-run), with commands during a planned restart of the leader. It is the mistake of K950, for nodes.

**How it showed.** `node replace-disk` succeeded for a node on a working disk, and `node remove` declared a running node lost (K1086). A clone copied all data to a running member, and `snapshot create` ignored a full disk (K1087). `volume info` showed 0 bytes for a volume with data (K1088).

**Cause.** Liveness, statistics and sizes are only in the leader's memory. Until a node's first report, it counts as down, with zeros. Only creations, resizes and forced recoveries waited for the reports.

**Fix.** `IsDiscoveringNodes` is the one rule. While it holds, the router answers each method that depends on reports with a retryable error, so no request takes effect after its caller has given up. `node list` and `node drain` had the same mistake, and are included.
A clone that the new leader continues waits by the same rule, as do creations and resizes. `volume info` says when a chunk that is not serving has not reported its size, and its JSON has that flag and `may_lack_users`.

**Cost.** If a node is down, these commands wait until 2.5 s after the election. Opens, routes, leases and failovers do not wait.

**Second fix.** `cleat status` must answer at once. It showed an unreported node as down, and now says that it has not reported to the new leader, by the rule of [K1193](k1193-slow-discovery-of-leader.md).
A list of snapshots had a zero `reserve_bytes` until the reports arrived, so an import's revert did not use the disks' reserve. The list of a volume with a guard now waits too.

**Tests.** `NodeDiscoveryTest` and `CloneDiscoveryTest`. `StatusDoesNotCallAnUnreportedNodeDown` and `ImportGetsTheReserveOfTheDisks` fail without the second fix.
