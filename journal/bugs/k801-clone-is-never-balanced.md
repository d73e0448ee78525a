# K801: a clone's replicas were never balanced

**Found by** an independent test of the core (model-run).

**How it showed.** A volume was replaced with its clone, and deleted. A new node then got none of the clone's 60 replicas.

**Cause.** The balancer skipped every cloned replica, because a move copies the blocks that it shares. That mark is permanent.

**Fix.** A clone's record names the first volume in its chain of sources. A cloned replica stays only while its node has the same chunk of that volume, or of another of its clones.

**Left.** A clone of 0.3.0, or one that a restore finds only on the nodes, names no such volume, and at first never moved (K897). It now stays only beside the same chunk of another clone, or of an older volume that has had a snapshot.
A replica that has overwritten all shared blocks stays too. A source's replica can still move, which frees no shared block.

**Cost.** One field in the volume's record, and a scan of the volumes for each cloned replica that the balancer examines.

**Test.** `test_clone_without_source_is_never_balanced`.
