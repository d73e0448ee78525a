# K46: pages that end with their own CRC32C all had one checksum

**Found by** an independent test of real processes (model-run).

**How it showed.** A client wrote pages whose last four bytes were the CRC32C of the rest. A misdirected and a lost write on one disk
then gave wrong reads, and `cleat volume verify` called the replicas identical.

**Cause.** The CRC32C of every such page is one constant, whatever the seed. Block checksums and digests both used it.

**Fix.** A block's checksum is its CRC32C XOR an XXH3 hash seeded with its offset. The CRC32C part is still the one computed at receipt,
so bytes that are damaged in the cache get no valid checksum. A bit for each block says whether it has the hash, so old images open
unchanged. Digests use the 64-bit hash. A response carries the old digest too, which is compared while any member runs an earlier release.

**Rejected.** A second CRC with another polynomial: a page can embed that one as well.

**Cost.** One more pass over each block that is checkpointed or read, and a dependency on libxxhash. A block keeps the weaker checksum
until it is next written; only a verification or a scrub covers it until then.

**Tests.** `CorruptionTest.LostAndMisdirectedWritesOfSelfCheckingPagesAreDamage`, `CorruptionTest.DigestTellsSelfCheckingPagesApart`.
