# K817: a fenced mount that was cut off accepted writes

**Found by** an independent test of the mount (model-run).

**Symptom.** After the successor's open, `fdatasync` and three writes succeeded on the old mount. Nothing that was synced was lost.

**Cause.** Neither an early reply to a write nor a sync with nothing to wait for checked the lease.

**Fix.** Without the lease, a write waits until it is durable. A sync with nothing to wait for confirms the lease, as does a change that turns out to be empty.
`syncfs` does not, because an unmount sends it, and a mount with nothing to sync must not wait out an outage.

**Cost.** While the first chunk has no primary, writes wait for their own chunk, and such a sync waits for the first one.

**Test.** `test_fenced_write_behind.py`.
