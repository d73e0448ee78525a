# K5: a large NBD write was torn

**Found by** a review of the manual, which listed it as an exception to atomicity.

**Symptom.** With a `log_size` of 16 MiB, `cleat nbd` was killed during a write of 32 MiB, and a part of it was applied.

**Cause.** A record is at most a quarter of the log. The server always advertised 32 MiB, and repeated a refused write in halves. It
also wrote zeros with `NO_HOLE` in parts, with any log.

**Fix.** A write is never split within a chunk: it is applied or fails with `EINVAL`. Nodes report their limit, and the server advertises
the lowest in the cluster, because a chunk can move to any node while a connection lasts. Zeros begin with one discard, which is atomic. The
writes that follow only allocate the range.

**Rejected.** Asking the primaries would miss the nodes that get the chunk later. An atomic write that exceeds the log would need a
second commit protocol.

**Cost.** With a log under 128 MiB, a client that ignores the advertised maximum gets an error where it got a write that was not atomic. So does one that
connected before the smallest node reported to the leader. Zeros take one more round trip, and count as one request for each 256 KiB.

**Test.** `test_large_nbd_write_is_torn` fails in all three variants without the fix.
