# K751: a reader could stall a limited volume's writer

**Found by** an independent test of the block API's credentials (model-run).

**How it showed.** One charge of 10 minutes from a reader's credential stopped the writer, also after the credential's revocation.

**Cause.** All handles waited for the whole debt of one bucket, to which a client adds whatever it states. A flood of reads could likewise keep a shard's own bucket empty.

**Fix.** In both buckets, each credential also has a share that is charged 16 times its own costs, and never has more debt than the volume. It waits only for that share.
Beyond 16 busy credentials the factor is their number, so the shares never exceed the limit. The shared debt is at most 10 s, and a shard's 128 s.

**Option not taken.** A clamp on each charge or connection: a client repeats the charge, or opens more connections.

**Left.** A modified reader can still take 15/16 of the limit, as 15 honest handles can. Requests through a relay count for the relay's credential.

**Cost.** One map lookup for each request of a limited volume. Beyond about 500 busy handles, only the shards enforce the limit.

**Tests.** `VolumeLimiterTest`, and `test_revoked_reader_does_not_stall_writer` with real processes.
