# K880: A dropped write of an old block that ends with its own CRC32C

**Found by** a review of the known limits (model-run).

**Symptom.** All versions of such a block have one CRC32C, which is all that the tables of 0.1.0 hold. A read returned the old version until a scrub.

**Fix.** Such an image is unverified until its first scrub, so [V6](k911-k913-unverified-images.md) compares it with a peer by a hash. The first fix of K292 had already ended the bug for the volume itself, but not for a clone.

**Test.** `test_dropped_write_of_block_with_own_crc`, whose clone fails without V6.
