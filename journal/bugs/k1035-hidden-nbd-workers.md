# K1035: under `hidepid`, the forked jobs of one NBD client got `EPERM`

**Found by** an independent test of the fix for [K725](k725-paused-nbd-client.md) (model-run), of which it was a regression.

**Cause.** The socket gave each job's process ID, but `/proc` hid its parent. Each job so counted as a client of its own.

**Fix.** A process whose status cannot be read is unknown, as the manual says.

**Cost.** Hidden clients of one socket do not exclude each other.

**Test.** `test_forked_jobs_are_refused_with_hidden_processes`.
