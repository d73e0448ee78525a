# K911 to K913: Gaps in the verification of upgraded images (open)

**Found by** an independent test of the store's fixes (model-run). All three concern the fix of K292, and no fix has been tried.

| Bug | Symptom | Cause | Proposed fix |
| --- | --- | --- | --- |
| K911 | A clone from before the first scrub returned an outdated block. A snapshot did once | `AddClone` does not copy the mark of an unverified image, and a scrub repairs only the head (K510) | A clone inherits the mark |
| K913 | The volume returned an outdated block after `volume verify` | A scrub clears the mark even if its repair has failed | Keep the mark while a difference remains |
| K912 | Beside one backup with a disk of 500 ms, 18 parallel reads took 18 s, against 3 ms with 0.3.0 | `UpgradeVerifier` asks the peers in turn, under the chunk's one lock | Ask both at once |

K912 is a regression. The fix of K292 stays, because a wrong answer is worse than a delay.

**Tests.** `tests/reproductions/store/test_unverified_image.py` has an expected failure for each.
