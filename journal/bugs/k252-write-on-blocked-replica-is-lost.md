# K252: A write in a blocked replica's log was unreadable

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** Under V4, a new write lost its table sector on the primary. It gave `corrupt data` for good, although the partial member had its record.

**Cause.** Without a checksum, that member refused the block because of its own record, so its copy never ended.

**Fix.** A partial replica that has started the epoch takes a damaged block from its records above the floor, if they cover it. Once its copy has ended, it repairs the primary.

**Test.** `test_write_on_blocked_replica_is_lost`.
