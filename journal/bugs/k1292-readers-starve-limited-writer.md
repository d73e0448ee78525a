# K1292: under a volume limit, a write waited for 16 s behind the readers (open)

**Found by** the [long outside check](../outside-check.md#release-040) (model-run), once in 163 scenarios. It was not repeated.

**How it showed.** `change_limits_during_failover` set a limit of 16 MiB/s and 1,000 requests/s. No fault was active yet, and the load average was about 35 on 32 cores. Five writes exceeded the stall limit, and waited for up to 16.4 s.

**Trace.** The writer had 148 writes outstanding, with 15 MiB, many of them overlapping. It completed between 0 and 4 MiB/s, and nothing for 3.9 s. Around that gap, the five readers got 17 MiB/s.
So the volume kept to its limit, and the readers took nearly all of it. The first write after the gap had 1.1 MiB. Probably a large write waits for its whole charge while small reads keep passing. That is inferred, and not confirmed in the code.

**Why it is open.** No fix was attempted, and no test shows it.
