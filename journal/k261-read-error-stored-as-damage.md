# K261: a read error was stored as damage (open)

**Found by** the simulator: seed 7021 on commit `eba125e`.

**Symptom.** Reads failed briefly on all three drives, beside crashes and power losses. No byte was damaged, but a replica stored a block as damaged (`store_kept_block_marked_damaged`).
Every answer was right, and the replicas were equal at the end.

**Cause.** Not traced, and no fix was tried.
