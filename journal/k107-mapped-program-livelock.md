# K107: A program on a mount made no progress

**Found by** an independent test of the mount (model-run).

**Symptom.** `bash -c true` from a mount never finished while other writes reached the volume's bandwidth limit.

**Cause.** A lease renewal that takes over 165 ms leaves less than `kMinLeaseForPages`, so `PageWatchdog` drops each page after 2 ms. An instruction
that needs two pages never has both.

**State.** Open, and no fix was tried.

**Test.** `test_mapped_program_livelocks_under_volume_limit`, an expected failure.
