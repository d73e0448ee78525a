# K1031: reads hid a slow disk

**Found by** an independent test of [K756](k756-busy-chunk-makes-nodes-slow.md)'s fix (model-run), which had caused it. No release has it.

**How it showed.** A primary's disk went from 0.2 ms to 20 or 100 ms, and page reads began a second later. It kept its chunk for the remaining 41 s.

**Cause.** A disk was not judged at twice the load that any disk had recently served without a delay. Only a primary has reads, so no other disk ever showed that their load is tolerable.

**Fix.** That rule is removed. **Cost.** As in 0.3.0, a primary whose disk is saturated by reads can be marked slow. That is inferred, and listed with K991.

**Test.** `SaturatedDiskTest.ReadsDoNotHideASlowDisk`. With the rule restored it fails: no node is marked slow.
