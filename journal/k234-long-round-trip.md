# K234: A round trip over 450 ms gives no support

**Found by** an independent test of degraded links and disks (model-run).

**Symptom.** With one member dead and 460 ms between the others, epochs change without end.

**Cause.** The holder counts 450 ms from the send time that a ping echoes, so the support has expired when it arrives.

**Open.** No fix was tried. A longer support delays every failover, and one for each pair of nodes must be agreed by both, or two primaries could admit writes.

**Tests.** `test_long_round_trip_gives_no_support`.
