# K91: a record above one member's limit blocked the failover

**Found by** an independent test of real processes (model-run).

**How it showed.** A write of 20 MiB committed while a member with a 64 MiB log was down. After the primary's loss, that member started no epoch.

**Cause.** It could not log the record, and so copied blocks. But the record was not stable, and no image held it.

**Fix.** A start stages such a record in an overflow file, which has no limit of that kind. A checkpoint reads it from there.

**Cost.** None.

**Test.** `test_oversized_record_blocks_failover`.
