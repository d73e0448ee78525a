# K1042: a second restore adopted the deletion of a rehearsal

**Found by** an independent test of the sixth fix for [K8](k8-history-before-forced-recovery.md) (model-run), of which it was a regression.

**Symptom.** The operator deleted a volume in a rehearsed restore, and later restored the real cluster twice from that backup. The second restore did not serve the volume, and advised deleting it.

**Cause.** An older disk confirmed every entry of its summary's `restore_versions`. That list includes the versions that rehearsals have reported, so the first restore had given the rehearsal's to every disk.

**Fix.** A summary confirms only its `own_restore_version`, the restore under which it was written, which the summaries of chunkservers and of `.deletions` files now have too. A summary that may be a rehearsal's counts once its own is confirmed.
Leaving a rehearsal's version out of `restore_versions` was rejected: that list also decides which replicas a restore explains, and the restore may have been real.

**Cost.** One more field in those summaries after a restore. A summary that 0.3.0 wrote confirms no restore.

**Test.** `RehearsedDeletionIsIgnoredByASecondRestore`. Its first version failed with the fix too, as its rehearsal and its first restore followed without a delay, and a restore version comes from the time in seconds.
