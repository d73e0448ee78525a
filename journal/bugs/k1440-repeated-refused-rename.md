# K1440: each refused rename of a moved directory stalls a reader (open)

**Found by** an independent test of the fixes (model-run). It is a regression of [K1346's fix](k1345-k1346-earlier-parent.md).

**Symptom.** A reader had looked up a moved directory's new name with `O_PATH`. Each of six renames into its earlier parent took 4.9 s and gave `ESTALE`, and opens of a file with a new mode took 2.4 s meanwhile. Before, only the first was slow, and all gave `EROFS`.

**Cause.** The caller holds the earlier parent's lock, so the child of the reload blocks and is killed. That now counts as a failed move, so the caller's lookup is not trusted.

**Why it stays.** No fix was built. Trusting the caller after a blocked child would end it, but bring back K1346's wrong answer beside a lock that is held for over 1 s.
A second child that looks up only the new name would not wait for a pending lookup of the earlier one, which can move the directory back. K1346's fix is kept, since that bug was a wrong answer.

**Test.** `test_each_refused_rename_stalls_reader`, an expected failure.
