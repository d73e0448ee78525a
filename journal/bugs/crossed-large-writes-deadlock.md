# Two large writes filled each other's logs

**Found by** seed 863 of the simulator, after unrelated changes had given it another execution.

**Symptom.** With one member down and logs of 1 MiB, a write of 471 KiB across two chunks stalled for 3 s, until a primary released its epoch.

**Cause.** The two remaining nodes were each the primary of one chunk. Each admitted its half, and then had no room below the admission limit for the other's. No checkpoint could help, because neither record had committed.

**Wrong guess.** That it was K92, where a refused record starts no checkpoint. The logs held almost nothing else.

**Fix.** A backup that has held the next record of its prefix for 0.5 s, while that record is not stable, appends it from the log's reserve, unless its disk is low on space. If the reserve is too small as well, the release still ends the wait.

**Cost.** A slow backup that the quorum needs can use the reserve. That happened in 30 of 6,000 seeds, which all passed.

**Test.** Seed 863, in `failed_seeds.txt`, fails without the fix.
