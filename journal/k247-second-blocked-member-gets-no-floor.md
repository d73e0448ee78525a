# K247: A second blocked member gets no floor

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** A damaged primary served beside a partial member (V4). That one stopped as the outdated one returned, and the chunk did not serve.

**Cause.** The returning member is a holder of the floor, so it may take none (P2). It needs the copy, and refuses the damage.

**Open.** No fix was tried. Taking the damage would destroy the last good copy, and two floors would break the merge, as in [K20](k19-restart-forgets-floor.md).

**Test.** `test_second_blocked_member_gets_no_floor`.
