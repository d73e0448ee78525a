# K107: A program on a mount made no progress

**Found by** an independent test of the mount (model-run).

**Symptom.** `bash -c true` from a mount never finished while other writes reached the volume's bandwidth limit.

**Cause.** A lease renewal that takes over 165 ms leaves less than `kMinLeaseForPages`, so `PageWatchdog` drops each page after 2 ms. An instruction
that needs two pages never has both.

**Fix.** While renewals are that slow, the mount keeps copies of up to 64 MiB of the pages that it has loaded. A thread that has waited for a renewal may
load them again for 2 ms without another. Longer-lived pages would have been simpler, but would be stale for longer after a fence.

**Cost.** A page can outlast such a renewal by 4 ms instead of 2. The program ends, but runs for only about 2 ms after each renewal.

**Test.** `test_mapped_program_livelocks_under_volume_limit`.
