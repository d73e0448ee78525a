# K652: a stale copy with a damaged identity file was admitted

**Found by** an independent test of an audit's leads (model-run).

**How it showed.** Two nodes started in turn on stale copies whose identity files had a flipped bit. Each was erased and rebuilt without a command. The real disks were then refused, and the chunk hung.

**Cause.** A damaged identity file made any directory count as the node's own.

**Fix.** The node opens its log, and the directory is its own only if that has reached the last known position. Otherwise it is refused like any other, and stays unchanged: a refused
directory usually stores the cluster's ID first, which here would have written an identity that lets the next start format it.

**Cost.** If the identity file and the log are both damaged, or the node still runs 0.3.0, it needs `cleat node replace-disk`. A copy that lacks no log write is still admitted.

**Tests.** `WitnessTest.EarlierCopyWithADamagedIdentityIsRefused`, and `test_stale_copies_with_damaged_identity_hide_write` with real processes. That test waited for the admission, and now requires the refusal.
