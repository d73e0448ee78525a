# K35: a write that barely advanced kept its primary

**Found by** an independent test of degraded links (model-run).

**Symptom.** One node lost 25 to 50% of its large packets, and writes of 256 KiB waited for up to 50 s.

**Cause.** Since [K86](k86-slow-requests.md), 16 KiB in 2 s counted as progress, without a limit.

**Fix.** A writer reports its primary once the connection needs over 4 s for 256 KiB, plus 0.5 s for each MiB of the write. As for a held write, the timeout doubles
until there is an answer, so a write on a slow link still completes.

**Not fixed.** Most writes now wait about 4 s. In one of eight runs the epochs then alternated between the lossy node and another for 20 s, because each recovery needed its records.

**Cost.** A writer whose connection has under 64 KiB/s causes two handovers of a chunk in 5 minutes, and repeats some transfers.

**Tests.** `ProgressTest.WriteThatBarelyAdvancesIsReportedAndContinues`; `test_node_that_loses_large_packets_stalls_chunks` is expected to fail sometimes.
