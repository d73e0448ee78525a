# K130: a late mount made one damaged block permanent

**Found by** an independent test of the fix of [K47](k47-one-bad-block-stopped-copies.md) (model-run).

**How it showed.** One member lagged, one had a damaged block, and the third ran on an empty directory for 15 s. The chunk copied the
damage and replaced the third member. When its disk returned, the only good copy was deleted.

**Cause.** A node on an empty directory counts as lost, and nothing can tell a wiped disk from one that is not mounted yet.

**Fix.** The chunk still copies the damage, so that its other bytes serve, but it keeps that member while it is damaged. The mark keeps the
block's checksum, so the returning replica [keeps its copy](k129-damage-mark-overwrote-good-block.md), and the others are repaired from it.

**Rejected.** A delay before the member counts as lost: a mount can take longer than any. Waiting for the disk without serving: one block
would again stop the whole chunk after a real wipe.

**Cost.** After a real wipe, a damaged chunk has two replicas until its damaged bytes are overwritten, or the node is drained or removed.

**Tests.** `DamageTest.DiskThatIsMountedLate*`, and the reproduction `late_mount_makes_damage_permanent`.
