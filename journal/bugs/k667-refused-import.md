# K667: a refused import ended another

**Found by** an independent test of backups (model-run).

**How it showed.** An incremental import began before the full one had ended. Both failed, and the volume opened with zeros.

**Cause.** An import reverted its predecessor and deleted the guard before it checked its own stream against the volume.

**Fix.** It checks first, against the guard's contents, and then takes over under the same guard. If it fails, a volume without a snapshot stays locked.

**Cost.** A takeover compares the guard with the base before it fences.

**Tests.** `test_refused_import_leaves_running_import_alone`.
