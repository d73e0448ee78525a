# K1084 and K1111: a restore adopted the deletion of a rehearsal that was not earlier

**Found by** an independent test of the operator's tools (K1084), and the test of [K1042](k1042-rehearsed-deletion-adopted.md) (K1111), both model-run.

**How K1084 showed.** A volume was deleted in a rehearsed restore. The real restore then withheld it, and the status advised deleting it.

**Cause.** A restore version comes from the time in seconds, and only a lower one than the present could be a rehearsal's. It is higher if the rehearsal's clock was ahead (K1084), and equal within one second (K1111).

**Fix.** Every other restore version after the backup's may be a rehearsal's. The version also has the fraction of the controller's second, in units of about a microsecond.

**Rejected.** Raising the restore version above those in the summaries: one rehearsal under a wrong clock would move the real cluster's epochs into the future, where a later restore does not expect them.

**Test.** `RehearsalTimeTest`, with both times. For K1111 it compares the two versions: the deletion itself was ignored even before the fix, since the two terms had skipped different versions. No effect of equal versions was shown.
