# K243: a node whose heartbeats were relayed kept and gained primaries

**Found by** an independent test of the relayed leases (model-run).

**Symptom.** A writer that could not reach that node stalled for 2 s at each of its chunks, again and again. A volume whose last chunk had such a primary could not be resized.

**Cause.** The node counted as having no fault, so the balancer gave it a full share. The leader cannot call it.

**Fix.** It is as impaired as a slow node, and so keeps only the primaries that no other member can take.

**Tests.** `test_relayed_nodes.py`.
