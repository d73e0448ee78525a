# K911 to K913: Gaps in the verification of upgraded images

**Found by** an independent test of the store's fixes (model-run). All three concern the first fix of K292, which also left copies unprotected.

| Bug | Symptom | Cause |
| --- | --- | --- |
| K911 | A clone or snapshot from before the first scrub returned an outdated block | `AddClone` did not copy the mark of an unverified image, and a scrub repaired only the head (K510) |
| K913 | The volume returned an outdated block after `volume verify` | Each replica cleared the mark at its last digest, whatever the result. One step had a wrong block on each member, so it had no outlier |
| K912 | Beside one backup with a disk of 500 ms, 18 parallel reads took 18 s | The peers were asked in turn, under the lock that the scrub holds too |
| K292 | A member copied an outdated block, and the two outvoted the third | The vote took a copy for an independent replica |

**Fix.** One rule, V6, replaces the mark. Blocks carry the set of the upgraded images on which they depend, and every transfer and clone passes it on. Two equal replicas prove a block only if their sets are disjoint.
Reads, lists of changes and the scrub's vote all use that test. Only the primary ends the sets, with `kMarkScrubbed`, for a range that it has found equal in every snapshot. A step without an outlier is bisected.
Reads ask both peers at once, under a lock of their own. The set is stored in the scrub time, and sent in trailers that 0.3.0 ignores, so no format rises.

| Rejected, without being built | Why |
| --- | --- |
| Copy only from a verified source | A member could then not catch up while the third is down, which would stop writes after one more failure |
| One bit for "is a copy" | A member that had lagged could then never outvote its source, and any absent member would block reads |
| Break a tie by the blocks' `seq` | It is only an upper bound, which copies and neighboring blocks raise |

**Cost.** Only for data that 0.2.0 or earlier last wrote, until its first scrub. If one member has copied from another, reads wait while the third is absent.
If that third member differs, either side may be the outdated one, so the block fails with `corrupt data` and all its versions are kept. An export lists changes 2 MiB at a time.

**Limit.** A copy that an earlier release made from the replaced image leaves no trace. Its two equal members look like two intact ones beside a replaced third.

**Tests.** `tests/reproductions/store/test_unverified_image.py`, `ImageUpgradeTest.CopyOfUpgradedImageTakesItsOrigins`, `ImageOriginsTest`.
