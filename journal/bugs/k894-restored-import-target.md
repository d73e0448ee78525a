# K894: A restore unlocked the volume of an import that was killed before its guard

**Found by** an independent test of the commands' fixes (model-run). K821's fix was incomplete.

**Cause.** Such a volume stayed locked while its writer epoch was 0, and a restore raises every volume's epoch.

**Fix.** It also stays locked while it has never had a snapshot. Every importer takes its guard before it opens the volume.

**Cost.** If the backup is from between the creation and the guard, the finished import's volume opens only once its chunks have reported their snapshots.

**Test.** `test_restore_unlocks_volume_of_killed_import`.
