# K292: another member's outdated image is served after an upgrade

**Found by** a follow-up test of K290 (model-run).

**Symptom.** On a volume of release 0.1.0, a stopped member's image was replaced with an outdated one of another member. Once it was primary, 3 of 16 reads returned overwritten data.

**Cause.** Images from before K290's fix keep their IDs, which are equal on all members. A foreign table page then passes if its generation fits.

**Open.** No fix was attempted.

**Test.** `test_image_of_other_member_serves_stale_data`, an expected failure. It shows the bug only if that member becomes primary.
