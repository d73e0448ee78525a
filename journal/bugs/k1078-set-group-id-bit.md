# K1078: `pfsd_chmod` dropped the set-group-ID bit for a supplementary group

**Found by** an independent test of the clients (model-run).

**Symptom.** The owner of a directory set the mode 2770. The call succeeded, and the mode was 770.

**Cause.** The daemon compared the file's group only with the caller's primary group. `pfsd_open` with `O_CREAT` dropped the bit for every user but root.

**Fix.** Both use the test of membership that the permission check uses. A creation drops the bit only if the directory imposes a group that the caller is not in.

**Test.** `test_chmod_ignores_supplementary_groups`.
