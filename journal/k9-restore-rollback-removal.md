# K9: a restore, a rolled-back disk and a removed member gave a stale read

**Found by** the simulator (seed 100024), which then excluded the case. An independent test of real processes (model-run) showed it.

**How it showed.** Only A and B had a write. B's directory was restored from a copy, and A was lost together with etcd. After the metadata restore
the operator removed A, as `cleat status` advises, and B and C served the earlier data.

**Cause.** The restored record of B was as old as its disk, so no check saw the rollback. The first merge after a restore needs every member
for that reason, but excuses a removed one.

**Fix.** That of [K2](k2-undetected-rollback.md): B sees that its log is another file, which needs no metadata. Its replica then counts
only with both other members. The chunk waits, `cleat status` names B, and `cleat volume force-recover` lets the operator accept the loss.
A graceful stop in a restored record exempts no copy, because it may be an earlier stop.

**What remains, and why.** If B is rolled back in place, the write has lost both its copies, and the positions that would show it were lost with etcd. When C
was down from before the write, nothing that survives differs from a run in which the write never happened, and in that run the removal must let B and C serve.
Saving every node's boot count on its peers would catch the rollbacks that reach back past a restart which C has seen. That was not built.

**Tests.** `test_restore_with_rollback_and_removal_loses_write[copy]`. Its variant `in-place` shows what remains, and is expected to fail.
The simulator still keeps a removal and a rollback on one machine around a restore.
