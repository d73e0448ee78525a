# K1222: a write passed a dead process's rename, deletion or `O_TRUNC`

**Found by** an independent test of the clients (model-run), and by reading during [K1170's fix](k1170-marker-visible-before-dead-writes.md#requests-with-a-path), which has the details.

**Symptom.** A process was killed while its change waited for the journal. A marker's overwrite returned in 10 ms, and the change became visible about 10 s later.

**Cause.** The file daemon counted only changes through a descriptor as a dead process's.

**Fix.** It counts those with a path too.

**Test.** `SessionPropertyTest.WriteFollowsPathChangeOfKilledProcess` fails without the fix. The finder's three cases on real processes pass.
