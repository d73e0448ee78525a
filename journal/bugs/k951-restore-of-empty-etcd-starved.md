# K951: refused commands starved a restore into an empty etcd

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After the loss of etcd, a job repeated a command with a configuration that has no `cluster_id`. A restore over a round trip of more than 50 ms never started.

**Cause.** The first fix of [K893](k893-overtaken-restore.md) exempted only a frozen leader. The leader of an empty etcd is not frozen, so each refused attempt overtook the restore.

**Fix.** That of K893: the other commands yield to the restore's next attempt.

**Test.** `test_refused_commands_starve_restore_of_empty_etcd`.
