# K144: a healthy NBD client with two TCP connections got `EPERM`

**Found by** an independent test (model-run) of the fix for [K4](k4-nbd-delayed-write.md).

**Symptom.** One connection was refused and closed while its chunk stalled, or after a partition of 7 s had healed. No two writes overlapped.

**Cause.** After 256 writes of other connections, their list was merged into one that overlaps everything. That entry counted as a write that waits for the probe, and started its 5 s limit, even if no probe byte was left to send.
After a partition, TCP's backoff keeps one connection silent for seconds longer than another, which superseded it for good.

**Fix.** The limit runs only for an exact overlap, and once a byte has been sent. The list holds 16,384 writes. Only a first write waits for a silent connection from its own host.

**Cost.** A paused client that is cut off is not excluded by a successor on the same host whose connection has written before. An idle connection's list takes up to 512 KiB.

**Test.** `test_nbd_live_connection_gets_eperm` fails without the fix, and so does the reproduction with a partition.
