# K295: damage during a format ends the chunkserver

**Found by** the simulator: seed 31056.

**Symptom.** A node exited with `a store is damaged just after it was formatted`. The disk held no data.

**Cause.** Bit rot hit both superblocks of the new log between the format and the open in `ResetDisk`, which does not format twice.

**Fix.** It formats up to three times. A disk that damages every log still ends the start, with advice to replace it.

**Test.** `DamagedFormatTest`.
