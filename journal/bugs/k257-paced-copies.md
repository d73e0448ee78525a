# K257: copies that waited for `copy_rate` counted as stalled

**Found by** an independent test of the second fix of K97 (model-run).

**Symptom.** Two targets rebuilt 60 replicas of 3 MiB at 512 KiB/s. 30 copies restarted on the other target, and the rebuild was incomplete after 331 s. Before that fix it took 180 s.

**Cause.** Many small copies share one rate limiter, so one could keep its offset for over 60 s. The controller saw only the offset.

**Fix.** A `CopyReport` says whether the disk's rate limiter has a delay of over 1 s. That resets the copy's idle time.

**Cost.** A copy that has really stalled is not replaced while other copies keep its target's delay above 1 s.

**Test.** `StalledRepairTest.RateLimitedCopyKeepsItsTarget`.
