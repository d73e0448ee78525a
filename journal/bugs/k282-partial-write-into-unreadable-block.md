# K282: A small write into an unreadable block stopped its chunk

**Found by** an independent test of the fix of [K183](k183-partial-write-to-damaged-block.md) (model-run).

**Symptom.** The primary had a bad sector, one backup lacked that block, and the other was down. 10 s after a write of 512 bytes into it, the chunk stopped until the third member returned.

**Cause.** A checkpoint kept fragments only for a block that failed its checksum. At a read error it was retried, and then retired the replica. The check that K183's fix removed had kept such a write out of the log.

**Fix.** While read errors block a checkpoint or a copy, a block or table page that stays unreadable for 10 s reads as zeros, and so takes the path of a wrong checksum.
Each such error is followed by a read of the log's superblock. If that fails too, the disk is at fault, and the replica is retired with nothing overwritten, as before.

**Cost.** A sector that would have become readable after more than 10 s is overwritten. The checkpoint waits for those 10 s, so a small log can fill meanwhile.

**Test.** `FragmentsTest.BadSectorsDelayTheCheckpointAndRetireNoReplica`.
