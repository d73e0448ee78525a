# K247: A second blocked member gets no floor

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** A damaged primary served beside a partial member (V4). That one stopped as the outdated one returned, and the chunk did not serve.

**Cause.** The returning member is a holder of the floor, so it may take none (P2). It needs the copy, and refuses the damage.

Since the fix of [K293](k293-copy-replaces-intact-hole.md), the copy omits a damaged table page that has not changed during the member's absence, and that member then repairs the primary.
So the test also loses a table write during the absence.

**Open.** The returning member can acknowledge writes in three ways, and each is unsafe. None was built.

| It would | Why not |
| --- | --- |
| Take a floor at `stable_seq` | Both backups then have a gap, and no merge can serve once the primary is lost. The model's `FLOOR_AT_STABLE` violates `two_members_hold_commit` |
| Take the damage | That destroys a good copy, which may be the last |
| Keep its own block | Without a checksum, only the stopped member's log shows whether the block has changed, so a read could be stale |

**Test.** `StaleSectorTest.DISABLED_OutdatedMemberReplaces*`.
