# A flipped bit moved a write in plaintext mode

**Found by** an independent test of operations (model-run), with a proxy that changed one bit of a write's offset.

**Symptom.** The write was acknowledged, and applied over another page.

**Cause.** Only the payloads of writes and reads had a checksum. Without TLS, nothing covered a frame's header.

**Fix.** A plaintext connection has a record layer, as a TLS one does: `ChecksumStream` gives the frame parser only verified
bytes. A checksum of the header alone was not enough: some payloads, such as a copied request table, have none of their own,
and a damaged frame length makes the receiver wait for bytes that never come. So a record's length is sent twice.

**Left.** A connection with an older client or daemon uses transport version 1, and has no checksum.

**Cost.** In plaintext mode only: 12 bytes for each send, a CRC32C pass on each side, and one or two copies at the receiver.
It was not measured.

**Tests.** `PlaintextTransportTest.DamagedHeaderEndsTheConnectionAndIsNotDelivered`, and `ChecksumStreamTest`.
