# K174: a flipped bit in a preamble failed a write

**Found by** an independent test of the transport (model-run), in 4 of 771 random flips.

**Symptom.** After a reconnection, an NBD write failed with "the server uses version 6".

**Cause.** The preamble and TLS alerts precede any checksum, and a refusal was final for the request.

**Fix.** A client connects once more before it reports a refusal. A peer that is really refused makes two handshakes.

**Test.** `TransportLimitsTest.ClientReportsAnUnknownServerVersion`.
