# K670: a promotion fenced the writer of another volume

**Found by** two independent tests, of late requests and of earlier testers' leads (model-run).

**How it showed.** The name of a reader's volume went to another volume, after a deletion or a restore. `cleat promote` failed, but had fenced the writer of that volume.

**Cause.** The promotion opened by name, which fences, and compared the volume IDs afterwards. A writer's mount also read the superblock and opened by name separately.

**Fix.** `cleat mount` and `cleat files` open through `PinnedVolumeOpener`, which sends the ID of the volume that they first read. The leader refuses the open before it takes an epoch.

**Cost.** None. Controllers of 0.3.0 ignore the ID.

**Tests.** `test_delayed_promotion_fences_writer_of_later_volume`, `test_promotion_after_restore_fences_other_volume`.
