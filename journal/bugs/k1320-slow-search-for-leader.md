# K1320: a new leader refused creations, and copied a clone, for running nodes

**Found by** an independent test of the core (model-run). It is what remained of [K1193](k1193-slow-discovery-of-leader.md).

**How it showed.** With the leader and two standbys of five controllers paused, `volume create` failed within three elections: "only 0 racks have one that is up". All chunkservers ran.
In one of two runs, `volume clone` gave a running member an empty replica, which then copied all data.

**Cause.** A chunkserver tries the controllers in turn, for 1 s each. K1193's fix allowed for that only in `node remove`, `node replace-disk` and the status. All other commands stopped waiting after 2.5 s.

**Fix.** Creations, resizes and clones also wait while any node `MayBeSearchingForLeader`.

**Cost.** For 10 s after an election, instead of 2.5 s, they wait for a stopped node that has no running peer, and for one that reaches its peers but no controller.

**K1453, a regression of the first version,** was found by an independent test of the controller's fixes (model-run). That version made every report-dependent request wait, queries too.
Beside a stopped spare and an election of 6 s, `volume info`, `node list` and `mkfs` then exceeded their 15 s. Only placements wait now. `StoppedNodeWithoutPeersDelaysQueriesOnlyBriefly` fails with the first version.

**What remains.** After 2.5 s, `node list` shows a node that still searches as down. By reading, `snapshot create` then ignores its full disk, and `node drain` counts too few racks.
A stopping chunkserver trusts a new leader's count of dependent chunks after 3 s (`kNodeDiscoveryDuration`), although its peers may still be searching.
Raising that to 10 s would delay every stop after an election. The leader would have to say in its response that it is still waiting, which was not built.

**Test.** `NodeDiscoveryTest.CreationWaitsForNodeThatFindsTheLeaderSlowly` fails without the fix. `NodeThatFindsTheLeaderSlowlyIsListedAsUp` is an expected failure.
