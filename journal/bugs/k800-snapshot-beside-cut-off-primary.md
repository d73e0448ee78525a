# K800: a snapshot or resize waited for the lease of a primary that reaches no controller

**Found by** an independent test of the core (model-run).

**How it showed.** With a lease of 40 s, `snapshot create` failed with "chunk 0 has not answered", while that chunk served writes. `volume resize` failed too.

**Cause.** The leader cannot call a node whose heartbeats a peer relays. It asked such a node for a handover only after a client had reported a stall.

**Fix.** A primary that the leader must call, for markers or for a writer epoch, counts as one with a stalled chunk. That has no effect while its heartbeats are direct.

**Cost.** Such a node hands over all of its primaries, instead of losing them at the end of its lease.

**Tests.** `test_cut_off_primary.py`. Both tests fail on 0.3.0.
