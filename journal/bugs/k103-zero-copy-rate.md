# K103: `copy_rate = "0"` never rebuilt a replica

**Found by** an independent test of the configuration (model-run).

**Symptom.** The value was accepted, and meant one byte a second, although 0 removes a volume's limit.

**Cause.** Neither `copy_rate` nor `scrub_rate` was checked.

**Fix.** A chunkserver refuses 0 for both, and names the key.

**Cost.** A configuration with that value must be corrected before the upgrade.

**Test.** `test_zero_copy_rate_never_rebuilds` fails without the fix.
