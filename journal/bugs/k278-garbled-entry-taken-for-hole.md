# K278: a destroyed table entry was taken for a hole

**Found by** an independent test of disk faults (model-run).

**Symptom.** On one disk, a block's slot was empty and its table sector was garbled. The acknowledged block then read as zeros, and the zeros reached all three replicas.

**Cause.** Since [K169](k169-guessed-checksums.md), an entry without a checksum beside two empty slots counted as a verified hole. Both are also what destroyed data looks like.

**Fix.** Only a sector that one flipped bit restores can show a hole. A garbled sector of another generation gives no evidence at all.

**Rejected.** Sending such a hole as unverified: a receiver that has missed the write would confirm it.

**Cost.** If no other member is in sync, the holes of a sector with more damage than one bit stay damaged until they are written or repaired.

**Test.** `DamageTest.ZeroedEntryAndSlotAreNotTakenForAHole`.
