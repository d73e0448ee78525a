# K242: saved summaries changed a restore

**Found by** an independent test of the [second fix of K8](k8-history-before-forced-recovery.md) (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| The status advised to delete a live volume, which a rehearsal on that controller had deleted | The file outlived the rehearsal's configuration | The file names its etcd prefix and members, and is ignored under others |
| A failed resize took effect, and a removed node was awaited | The last summary of each earlier process was kept, although the next had continued its history | It is dropped once the controller sees its cluster's metadata without a later restore. A summary that is no newer than the backup adds only boots and positions |
| After etcd and all disks had returned to copies, a later restore took all three members for rolled back | The abandoned history had higher boot counts and positions | The same. A summary is also ignored if its terms skipped other versions than those of the backup |
| A controller that was killed while its state directory hung kept its port | A blocked io_uring worker shared its descriptors | One thread with a descriptor table of its own replaces the file atomically |

**Cost.** The summaries do not survive a restart with other etcd addresses, or on a snapshot of etcd.

**Open.** A controller that is stopped from such a return until a restore, of a backup from before the copies, still brings the abandoned history, and all three members count
as rolled back (`test_stopped_controller_keeps_abandoned_summary`, expected to fail). Emptying the state directories at the rollback avoids it.

`force-recover` refused such a chunk, as it had no survivor, so the volume was lost. It now takes the most recent rolled-back replica
(`test_forced_recovery_refuses_three_rolled_back_members`).

**Two histories.** Let the cluster fork at the copies into two branches: the controller's summary is from one, and the disks are from the other. If the disks' branch came later, they are intact. If it came first and was abandoned, and the
disks were then returned to it by accident, they lack acknowledged writes. The disks, the backup and that summary have the same versions in both. Only wall clocks could order the branches, and a wrong one would then lose writes silently, so that was not built.

**Rejected.** Ignoring a summary that contradicts all three members: an accidental rollback of the three disks would then serve stale data without an error.

**Tests.** `test_saved_summaries.py`, `test_rehearsal_on_copies.py`, `test_standby_summary.py` and `test_state_directory.py`.
