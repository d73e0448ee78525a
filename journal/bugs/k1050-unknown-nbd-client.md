# K1050: after one unknown NBD client, no later client of that host took over

**Found by** an independent test of the fixes for [K725](k725-paused-nbd-client.md) and [K1035](k1035-hidden-nbd-workers.md) (model-run). On the Unix socket it was a regression of the latter.

**Symptom.** A client whose process the server could not see wrote once and exited. Of two later clients that it could see, the first then overwrote the second's acknowledged page.

**Cause.** A connection inherited the epoch of the latest client if their identities matched, and an unknown client matches every process of its host. So no connection began a takeover again.

**Fix.** A known process never inherits the epoch of an unknown client, when it connects or while it is idle. It still does not exclude an unknown client of its host.

**Cost.** No further work for a request.

**Test.** `test_ended_unknown_client_disables_takeovers`.
