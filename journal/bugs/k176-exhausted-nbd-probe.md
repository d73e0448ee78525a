# K176: an NBD write to a healthy chunk waited for an unavailable one

**Found by** an independent test of databases and connectors (model-run).

**Symptom.** Two TCP connections wrote the same four blocks of an unavailable chunk. A shared block of a healthy chunk then waited for the outage.

**Cause.** A write over another connection's write needs proof that its client exists. The probe is the four bytes of the next reply's magic
number, and the stalled writes had used them without ever causing a reply.

**Fix.** A write probes only once the other write has a result, and not if two bytes have been sent since that one. To exhaust the bytes, two
chunks must now each stall between two such writes, with no reply in between.

**Cost.** Such a write is issued after the other has completed, instead of behind it.

**Test.** `test_nbd_overwrite_waits_for_unrelated_chunk` fails without the fix.
