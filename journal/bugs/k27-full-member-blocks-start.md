# K27: a member with a full disk and log blocked a failover

**Found by** the project's journal.

**How it showed.** Two members were killed and one restarted. The third was full and lagged, and neither a read nor a discard completed.

**Cause.** The full member could store neither the records nor the blocks that it lacked. A floor needs no space, but the restarted primary had forgotten `complete_seq`.

**Fix.** `complete_seq` is now stored, as for K19. Since [K88](k88-full-cluster-not-freed.md), the full member also keeps log space for the discard, and frees its blocks.

**Cost.** None beyond those two.

**Tests.** `FullDiskTest.LaggingReplicaStartsEpochOfRestartedMember` and `test_full_member_blocks_epoch_start`.
