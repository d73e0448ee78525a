# K77: NBD writes waited for a dead client's reads, or for an unrelated write

**Found by** an independent test of the connectors (model-run).

**Symptom.** After a client with 4 GiB of queued reads was killed, a write of another connection took 30 s. Over TCP, one write to an unavailable
chunk blocked its connection's later writes to healthy chunks.

**Cause.** Writes wait until a closed connection has been read to its end, and its reads were still executed. The 5 s limit applied only while a reply was
being sent. A probe ran in the loop that reads the connection, and needed the reply that completed the previous probe.

**Fix.** Reads are skipped once a send has failed. The 5 s limit applies to every wait, after which the closed connection is
[superseded](k4-nbd-delayed-write.md). A probe runs beside the loop, and delays only the writes that overlap its own. A reply's magic number has four bytes, so
a third probe in a row still waits for any reply on its connection.

**Cost.** A closed connection that cannot be read for 5 s loses the writes that overlap later ones. They were never acknowledged.

**Tests.** The two reproductions on real processes: the write after the kill now takes 0.02 s.
