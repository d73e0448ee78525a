# K570: a client's own handshakes caused handovers (narrowed, still open)

**Found by** the project's benchmark `bench/storms.py`, and traced by an independent test of storms (model-run).

**How it showed.** Opening all volumes at once caused thousands of new epochs, and with hundreds of chunkservers, requests timed out.

**Cause.** The clients of one process share one thread for their TLS handshakes, and their attempts queued there for seconds. A writer counted that wait against the primary, and reported it after 2 s.

**Fix.** A connection attempt that has waited for that thread for 100 ms counts as progress until it starts. With 48 chunkservers and 20,000 chunks, on a busy machine, the opening caused 1 new epoch instead of 1,160 (one run each, at the same time).

**What remains.** The opening still took 25 s, against 24 s, because the handshakes are no faster. The runs with 200 and 600 chunkservers were not repeated, so their timeouts presumably remain. No test shows them: they need a whole machine.

With 30 chunkservers, 80,000 chunks and a load average of 40 to 60, ten kills of the leader [changed no epoch](../../docs/scale.md#the-control-plane). The first runs at that size found [K1290](k1290-size-checks-overload-etcd.md).

**Tests.** `ConnectorTest.AttemptIsQueuedUntilTheThreadStartsIt` and `CallMonitorTest.WaitForOwnHandshakesCountsAsProgress`, which fails with the fix disabled.
