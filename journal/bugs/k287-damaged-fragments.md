# K287: Damaged fragments were not restored from their good copies

**Found by** an independent test of the fix of [K183](k183-partial-write-to-damaged-block.md) (model-run).

**Symptom.** Bytes that were kept as fragments gave `corrupt data` once the primary's copy was damaged, although both backups had them. If two members had such damage, the returning third one never rejoined.

**Cause.** A repair wrote only blocks that it could complete. And fragments had no checksum of their contents, so a receiver could not prove that its copy was current.

**Fix.** A repair also takes fragments that extend the local ones, and a read is repeated once after a repair that leaves damage. Every sector has the checksum of all fragments, which a copy passes on if one is damaged.

**Cost.** A read of bytes with no good copy makes two repair attempts.

**Tests.** `DamagedFragmentsTest`.
