# K262: replicas were missing after two restores (open)

**Found by** the simulator: seed 8612 on commit `eba125e`.

**Symptom.** A node lost power, and registered again only after two restores. It was then assigned two replicas that were not on its disk, although no fault had destroyed data. They were rebuilt.
Every answer was right, and the replicas were equal at the end.

**Cause.** Not traced, and no fix was tried. The node may never have created them.
