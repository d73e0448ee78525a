# K1192: a killed deletion that waited for other volumes' deletions followed a writer

**Found by** an independent test of the controller (model-run). It is a remainder of [K953](k953-killed-command-follows-later-one.md) and [K1080](k1080-waiting-command-escapes-checks.md).

**How it showed.** With a slow etcd and 40 other deletions, `volume delete` was killed. A writer then opened the volume, wrote and closed, and the volume was deleted afterwards.

**Cause.** The ledger checks for later opens before the handler starts. `DeleteVolume` then waits for the cluster record's lock, and after a restore for the nodes' snapshots and fences. `ForceRecovery` waits for inherited leases and for its survey.

**Fix.** From the ledger's check until a deletion or forced recovery ends, a writer's open of that volume gets `kUnavailable`, and the client repeats it. So the open follows the command, whichever waits the handler has. A second check after the last wait was rejected: frequent opens would overtake every attempt of a slow handler.

**Cost.** A writer's open waits for such a command, even for one that is then refused.

**What remains.** A handler that has started still completes after its caller's deadline. An import's temporary snapshot also waits in its handler, and blocks no opens.

**Tests.** `LateRequestTest.StartedDeletionFollowsNoWritersOpen` and `StartedRecoveryFollowsNoWritersOpen`.
