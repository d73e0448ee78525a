# K224: after a second restore, a process was taken for another one

**Found by** the simulator, once it restored more than once in a seed.

**Symptom.** A chunkserver exited with "the assignment of chunk ... is inconsistent", and its restored chunk waited for it.

**Cause.** After the restore of an older backup, a new disk got the boot count that a newer backup had for the earlier disk. When that one was restored too, the heartbeats matched its record, which named the wrong disk.

**Fix.** A heartbeat carries the token of its registration. A process with another token exits at once, as one with a lower boot count does, and its next start registers the disk.

**Test.** `RestoreTest.ProcessIsNotTakenForAnotherWithItsBootCount`.
