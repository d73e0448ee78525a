# K758: an election moved primaries off healthy nodes

**Found by** an independent test of storms (model-run). It is the part of K570 that follows a leader's death.

**How it showed.** After a leader hung, chunks got new epochs because their primary "reaches no controller", although no link had failed.

**Cause.** In an election, each node also looks for a peer that reaches the leader. If one did before the node's own rotation got there, its heartbeats went through that peer.
A client's report of a stall then made the leader evacuate it.

**Fix.** A node that has reached a standby uses the peer only after one more direct attempt at each controller, begun after the peer was found.

**Option not taken.** A grace period in the leader would also cover nodes of 0.3.0, but the needless relay would still delay their leases.

**Cost.** A node that reaches a standby which cannot relay, and no leader, takes up to 1.5 s longer for each silent controller to use a peer.

**Test.** `test_leader_change_moves_primaries`. It is a race, which the finder saw within 12 elections in 2 of 2 runs.
With the fix, one run of 12 elections had no new epoch.
