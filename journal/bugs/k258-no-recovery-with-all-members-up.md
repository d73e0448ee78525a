# K258: A damaged chunk did not recover with all members up

**Found by** an independent stress test of damage and restarts (model-run).

**Symptom.** A chunk was unavailable for 70 to 100 s, until the run ended, although all three members ran and each block had a good copy.
The member with the highest checkpoint released one epoch after another with "the image is damaged after offset ...".

| Damage | Member 1 | Member 2 | Member 3 |
| --- | --- | --- | --- |
| Image and log of member 1 | Checkpoint 5829, records to 5834 | Floor 5389, records to 5829 | Checkpoint 5389, records to 5393, `image_valid_at` 5829 from a blocked copy |
| Different blocks of all images | Floor 5450, records to 5551 | Checkpoint 5493 | Checkpoint 5551 |

It showed in 2 of 20 runs, and in 0 of 31 on later builds, for a reason that was not known.

**Cause.** Both rows have a damaged member, a partial one and an outdated one. Only the outdated one can recover the chunk, by fetching the partial one's records.
The partial one must copy an image, and both are damaged or in the middle of a copy. Nobody can copy from the damaged one.
The controller preferred the damaged member, as the last one in sync, and after its release the first of the others. So the grants alternated, and never reached the outdated member.

**Fix.** After two members have released an epoch in turn, the third gets the grant. Commit 9dbf903 had added that rule for lossy links.

**Evidence.** A temporary simulator scenario built these states with random writes, damage, disk latencies and restarts. Without the rule, 9 of 100 seeds ended with no service.
The two that were traced repeated the reported message in every second epoch. With the rule, 0 of 500 failed, and all ended healthy.

**Test.** `DamagedPrimaryTest.OutdatedMemberGetsAGrantAndRepairsAll` builds the second row, and fails without the rule.
