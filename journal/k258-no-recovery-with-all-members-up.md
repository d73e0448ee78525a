# K258: A damaged chunk did not recover with all members up

**Found by** an independent stress test of damage and restarts (model-run).

**Symptom.** A chunk was unavailable for 70 to 100 s, until the run ended, although all three members ran and each block had a good copy.
The member with the highest checkpoint released one epoch after another with "the image is damaged after offset ...".

| Damage | Member 1 | Member 2 | Member 3 |
| --- | --- | --- | --- |
| Image and log of member 1 | Checkpoint 5829, records to 5834 | Floor 5389, records to 5829 | Checkpoint 5389, records to 5393, `image_valid_at` 5829 from a blocked copy |
| Different blocks of all images | Floor 5450, records to 5551 | Checkpoint 5493 | Checkpoint 5551 |

**Cause.** Unknown. No fix was tried.

**Frequency.** 2 of 20 runs on an earlier build. On later builds, 0 of 31, of which 18 used those two seeds; timing decides, so a seed does not replay.
The fix of grants that alternated between two members may have ended it, but nothing shows that.

**Test.** None, for lack of a reproduction. A scenario that builds either state would settle whether it is fixed.
