# K1392: a former owner can change times or set-ID bits across a promotion (open)

**Found by** reading, during [K1343's fix](k1343-former-owner-race.md) (model-run).

**Symptom.** It was not reproduced. In K1343's race, a former owner could clear a file's set-ID bits. One outside the group could set the times of a group-writable file to the present.

**Cause.** The kernel has checked the call against the earlier owner. The mount accepts these two changes from a former owner, because write access permits them too.

**Why it stays.** No fix was attempted. A request does not have the caller's supplementary groups, and a refusal would fail the writes and `touch` of a former owner that still has write access.

**Test.** None.
