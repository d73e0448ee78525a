# K9: a restore, a rolled-back disk and a removed member gave a stale read

**Found by** the simulator (seed 100024), which then excluded the case. An independent test of real processes (model-run) showed it.

**How it showed.** Only A and B had a write. B's directory was restored from a copy, and A was lost together with etcd. After the metadata restore
the operator removed A, as `cleat status` advises, and B and C served the earlier data.

**Cause.** The restored record of B was as old as its disk, so no check saw the rollback. The first merge after a restore needs every member
for that reason, but excuses a removed one.

**Fix.** That of [K2](k2-undetected-rollback.md): B sees that its log is another file, which needs no metadata. Its replica then counts
only with both other members. The chunk waits, `cleat status` names B, and `cleat volume force-recover` lets the operator accept the loss.
A graceful stop in a restored record exempts no copy, because it may be an earlier stop.

**Second fix, for a rollback in place.** The summary that every node stores now has each node's boot count. A node's first registration after a restore
records the last boot that its disk knew of. If a summary has a later one, verification gives the member an unused disk ID, as an ordinary registration would have.
The first design made the node exit and register again, which leaves it down wherever nothing restarts it. The fix costs 30 bytes of summary for each node,
and a new summary at each restart.

**What remains, and why.** B may be rolled back in place without passing a restart that a surviving node has seen, and the
controller may have lost [the positions in its memory](k179-restore-rollback-late-mount.md). The write has then lost both its copies, and the
positions that would show it were lost with etcd. When C was down from before the write, nothing that survives differs from a run in which the write never happened,
and in that run the removal must let B and C serve.

**Tests.** `RestoredBootCountTest` and `test_restore_with_rollback_and_removal_loses_write`. Its variant `no-witness` shows what remains, and is expected to fail.
So is `restarted-immediately`, in which etcd is lost right after the write. It gave a stale read in one of five runs, although every controller kept its state directory.
The simulator still keeps a removal and a rollback on one machine around a restore.
