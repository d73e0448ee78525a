# K668: no command showed a pending snapshot

**Found by** an independent test of late requests (model-run).

**How it showed.** After `snapshot create` had timed out, `snapshot list` lacked a snapshot that then appeared. A repetition said "already exists" for one that never did.

**Cause.** The list skipped a pending snapshot, and a creation counted it as existing. Pending clones had the same two faults.

**Fix.** The list reports the creations in progress, and the client waits for those that it sees first. A creation waits for a pending snapshot or clone of its name. `volume list` names pending clones.

**Failed attempt.** At first, a creation that had waited 20 s then stored its own snapshot, and its command timed out with an unknown outcome. It now fails together with the snapshot that it has waited for.

**Cost.** `snapshot list` can take 20 s while a chunk is unavailable.

**Tests.** `tests/reproductions/commands/test_pending_snapshot.py`, `ImportGuardTest.ListWaitsForAPendingGuard`.
