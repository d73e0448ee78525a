# K753: regular snapshots starved large writes

**Found by** an independent test of the block API (model-run).

**How it showed.** With a snapshot every 5 s, a write of 32 MiB had not completed after 90 s, under a limit of 4 MiB/s or on a link of 34 Mbit/s.

**Cause.** A write with an outdated snapshot ID is refused and repeated (X5). The refused copy counted towards the limit, and the repetition carried the whole payload. Each took longer than the next snapshot.

**Fix.** A request with an outdated ID is not charged. The shard keeps the payloads of such bulk writes, and the writer repeats them without a payload, on the foreground lane.
If that fails, as after a failover or with a primary of 0.3.0, it sends the payload again. The checksum is verified as before.

**Options not taken.** Announcing new IDs does not help a transfer that has begun. Accepting an old ID once the latest snapshot is complete would change X5.

**Cost.** Up to 64 MiB for each shard, until 5 s after their last use.

**Tests.** `test_stale_snapshot_id.py`.
