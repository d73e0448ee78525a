# K234: A round trip over 450 ms gives no support

**Found by** an independent test of degraded links and disks (model-run).

**Symptom.** With one member dead and 460 ms between the others, epochs change without end.

**Cause.** The holder counts 450 ms from the send time that a ping echoes, so the support has expired when it arrives.

**Attempt.** As an upper bound on any fix, the holder counted 5 s more, which is unsafe. Reads then succeeded at round trips of 460, 700 and 900 ms.
At 1,200 ms they still timed out: a primary also gives up a backup that is silent for 1 s.

**Open.** A longer support for all delays every failover. One for slow pairs alone must be known to the supporter's next process, which otherwise withdraws after 500 ms while its predecessor's support is valid,
so that two primaries admit writes. Every new process would have to wait for the longest support, about 1.5 s. That delays failovers beside any restart, and only moves the limit to 1 s, so it was not built.

**Tests.** `test_long_round_trip_gives_no_support`.
