# K233: Slow primaries were kept

**Found by** an independent test of degraded links and disks (model-run).

**Symptom.** With only a reader, a primary whose disk paused for 0.8 s at a time took 30 to 39 s for a read. One whose link fell to 10 Mbit/s took 27 s for a write.

**Cause.** Any completed operation or sent byte counted as progress, and only log writes showed a slow disk.

**Fix.** The primary releases its epoch in both cases. The waits were then 2.2 s and 5.3 s.

**Cost.** It cannot know that another member is faster. If all links are that slow, a chunk has three needless failovers in 5 minutes, each after 5 s of a transfer.

**Tests.** `test_slow_primaries.py`.
