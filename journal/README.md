# Journal

Each file records one design decision or measurement: the problem, the options with their numbers, and the mistakes. An entry
describes the code of its time, and the [manual](../README.md#manual) describes the present. Older entries also use "floor" for
a benchmark's roofline, and for the metadata version at which a restore starts.

[`bugs/`](bugs) has the files on single bugs, by ID. For example, K3 is in `bugs/k3-damaged-last-batch.md`.

## Replication

| Entry | Subject |
| --- | --- |
| [gap-handling](gap-handling.md) | How replicas log records out of order, and how a new primary fills the gaps |
| [acknowledgment-order](acknowledgment-order.md) | Why records commit out of order |
| [read-confirmation](read-confirmation.md) | Why a backup confirms each read |
| [early-takeover](early-takeover.md) | How a dead primary is replaced before its lease expires |
| [catch-up](catch-up.md) | Why followers fetch what they lack, and copy blocks in rounds |
| [partial-replicas](partial-replicas.md) | Why a lagging survivor acknowledges writes before it has copied |
| [recovery-progress](recovery-progress.md) | How a recovery finishes despite full logs and other obstacles |
| [forced-recovery](forced-recovery.md) | How a chunk continues from a single replica |
| [snapshot-export](snapshot-export.md) | The export stream, and how an import is applied fully or not at all |
| [snapshot-cut](snapshot-cut.md) | How a snapshot is consistent across chunks without pausing the writer |
| [unusable-primary](unusable-primary.md) | What happens when only a client cannot reach the primary |
| [direct-acknowledgment](direct-acknowledgment.md) | Why backups do not answer the client directly (not adopted) |
| [deferred-third-replica](deferred-third-replica.md) | Why all three replicas write at once (a deferral was not adopted) |
| [rolling-restart](rolling-restart.md) | How a restart avoids stalling writes |
| [direct-handover](direct-handover.md) | How a handover keeps etcd out of its stall, and why a stop waits |
| [link-sharing](link-sharing.md) | How copies and floods leave commits their latency on a full link |

## Store

| Entry | Subject |
| --- | --- |
| [store-design](store-design.md) | Why the store has a log and checkpoints, and does not write data only once |
| [store-log](store-log.md) | How the log is framed, and its space reused |
| [store-image](store-image.md) | How block checksums survive a crash |
| [snapshot-clones](snapshot-clones.md) | How a clone's members get their base, and how layers are shared |
| [snapshot-layers](snapshot-layers.md) | How the store keeps, copies and deletes snapshots |
| [log-writer](log-writer.md) | Why each disk has one log and one thread |
| [store-structure](store-structure.md) | Why the store is split by its callers |
| [log-migration](log-migration.md) | How the several logs of release 0.1.0 become one |
| [group-commit](group-commit.md) | How large a batch is, and how many are in progress |
| [store-checkpoint-pacing](store-checkpoint-pacing.md) | How fast checkpoints run (partly replaced by the disk scheduler) |
| [disk-scheduler](disk-scheduler.md) | Why all background I/O shares one queue |
| [background-limit](background-limit.md) | How the latency of commits bounds background I/O |
| [bulk-beside-commits](bulk-beside-commits.md) | Where a commit's time goes on a disk, and one flush for a bulk record (not adopted) |
| [disk-stalls](disk-stalls.md) | A suspected regression on the disk, traced to the device |
| [bulk-write-once](bulk-write-once.md) | Why bulk data is still written twice |
| [disk-submission](disk-submission.md) | How disk I/O is submitted to io_uring |
| [disk-faults](disk-faults.md) | How faults are found that no write reveals |
| [several-disks](several-disks.md) | Why each disk is a node |
| [exhausted-resources](exhausted-resources.md) | What happens without etcd space, inodes or readable log sectors |

## Controller

| Entry | Subject |
| --- | --- |
| [etcd-client](etcd-client.md) | How controllers talk to etcd |
| [placement-and-repair](placement-and-repair.md) | How copysets form, and how repair and balancing work |
| [slow-nodes](slow-nodes.md) | How a slow disk, link or CPU is found |
| [disturbances](disturbances.md) | Commit latency beside faults, floods and rebuilds, and stalls at peak load |
| [controller-scale](controller-scale.md) | Why each chunk has one key, and what a million chunks cost |
| [client-storms](client-storms.md) | How one controller serves 24,000 clients |
| [fleet-pings](fleet-pings.md) | How pings stay cheap on 600 machines |
| [fleet-cpu](fleet-cpu.md) | What limits a three-core machine, and the rehearsals on 30 |
| [fleet-stall](fleet-stall.md) | Why a slow backup stalled the chunks that needed it (K490) |
| [fleet-120](fleet-120.md) | Which rate 120 machines hold, and why 600 were not run |
| [rollback-and-restore](rollback-and-restore.md) | How old disks and old metadata are detected |
| [returning-disks](returning-disks.md) | When a disk that was absent counts again |
| [restore-missing-replicas](restore-missing-replicas.md) | What a restore does with chunks that lack replicas |
| [advice-beside-damage](advice-beside-damage.md) | What commands report and advise beside damaged disks |

## Scheduling

| Entry | Subject |
| --- | --- |
| [scheduler](scheduler.md) | Why requests have priorities, and floods are not paced |
| [volume-isolation](volume-isolation.md) | How floods were paced before (replaced by the scheduler) |
| [overload](overload.md) | Where excess load waits |
| [volume-limits](volume-limits.md) | How a limit covers all clients of a volume |
| [commit-path](commit-path.md) | Why background I/O starts between foreground log writes |

## Threads and network

| Entry | Subject |
| --- | --- |
| [coroutines-and-interfaces](coroutines-and-interfaces.md) | Why decisions are state machines, and waits are coroutines |
| [event-loop-waiting](event-loop-waiting.md) | When an event loop spins, and when it sleeps |
| [polling-cores](polling-cores.md) | How the cores in use follow the load |
| [network-threads](network-threads.md) | When connections move to other threads |
| [shard-path](shard-path.md) | What limits one shard, and why several are no better |
| [shard-byte-work](shard-byte-work.md) | Why an overloaded shard leaves encoding and checksums to another thread |
| [urgent-messages](urgent-messages.md) | Commits that pass other messages on a saturated shard, and what the network legs cost |
| [large-commits](large-commits.md) | Why the p99 stays above 1 ms at four times the load, and the other missed targets of the shard |
| [name-lookups](name-lookups.md) | Why no name lookup blocks |
| [tls-cost](tls-cost.md) | What TLS costs, and how that was lowered |
| [revocation](revocation.md) | How revocations are kept and enforced |

## Client and NBD

| Entry | Subject |
| --- | --- |
| [client-ordering](client-ordering.md) | How the client orders overlapping writes |
| [client-failover](client-failover.md) | How it finds a new primary without a retry storm |
| [front-ends](front-ends.md) | How commits stay fast through NBD and a mount |
| [nbd-hangup](nbd-hangup.md) | What happens to the requests of a closed NBD connection |

## File system

| Entry | Subject |
| --- | --- |
| [filesystem-journal](filesystem-journal.md) | Why all metadata is in memory, behind one journal |
| [filesystem-lease](filesystem-lease.md) | Why a writer needs a lease to answer from memory |
| [filesystem-kernel-cache](filesystem-kernel-cache.md) | What the kernel's page cache does to a shared file system |
| [filesystem-strict-mount](filesystem-strict-mount.md) | Why a mount has no page cache and no asynchronous calls |
| [filesystem-readers](filesystem-readers.md) | How readers keep deleted files, see unsynced writes, and are promoted |
| [file-library](file-library.md) | How processes share a writer without the kernel |
| [files-beside-bursts](files-beside-bursts.md) | How commits pass a burst in the file daemon, and what limits scans and the mount |
| [filesystem-cache](filesystem-cache.md) | The writer's cache and read-ahead, and dumps that stall no commit |
| [filesystem-guard](filesystem-guard.md) | BPF hooks for the calls that the kernel answers without a mount |
| [filesystem-syncfs](filesystem-syncfs.md) | How `syncfs` reaches a mount |
| [filesystem-full-cluster](filesystem-full-cluster.md) | How deleting files frees a full cluster |

## Operation

| Entry | Subject |
| --- | --- |
| [metrics](metrics.md) | What is measured, and at what cost |
| [unsafe-defaults](unsafe-defaults.md) | Which defaults were changed to protect data |
| [local-cluster](local-cluster.md) | How `cleat dev` avoids races |
| [packaging](packaging.md) | How the package and its units were checked |

## Testing

| Entry | Subject |
| --- | --- |
| [protocol-model](protocol-model.md) | What the Spin model covers |
| [simulator](simulator.md) | How the deterministic simulator works, and what it found |
| [load-sweep](load-sweep.md) | How lasting slowdowns are found |
| [guard-tests](guard-tests.md) | Which test covers each safeguard |
| [outside-check](outside-check.md) | How the promises are checked on real processes, with every run |
| [reproduction-suite](reproduction-suite.md) | How each bug keeps a test |
| [benchmark-design](benchmark-design.md) | Why Cleat has its own load generator |
| [ci-time](ci-time.md) | How the tests fit into CI |
| [tests-on-busy-machines](tests-on-busy-machines.md) | Why tests failed on busy machines |
| [races-in-test-setups](races-in-test-setups.md) | Which reproductions depended on chance, and how they were found |
| [independent-attempts](independent-attempts.md) | Which fixes of 0.4.0 were tried independently, and what held |
| [release-audit](release-audit.md) | Which assumptions about Linux, etcd and NBD were checked |

## Measurements

| Entry | Subject |
| --- | --- |
| [release-0.3.0-runs](release-0.3.0-runs.md) | The runs behind the manual's figures, and each missed target |
| [figures-of-0.3.0](figures-of-0.3.0.md) | Earlier builds of 0.3.0, beside release 0.2.0 |
| [performance-runs](performance-runs.md) | The runs behind the manual of 0.2.0 |
| [figures-of-0.2.0](figures-of-0.2.0.md) | Further figures of release 0.2.0 |
| [release-figures](release-figures.md) | The figures of release 0.1.0, beside Ceph and Vitastor |
| [release-targets](release-targets.md) | Which targets that release met |
| [roofline](roofline.md) | The least that one write can cost |
| [where-the-time-goes](where-the-time-goes.md) | The main job beside the hardware limit, by phase, thread and cause of waiting |
| [data-path-profile](data-path-profile.md) | Where a chunkserver's CPU goes |
| [small-write-tail](small-write-tail.md) | What small writes wait behind |
| [light-load-latency](light-load-latency.md) | Why the tail was longer at light load |
| [client-latency](client-latency.md) | Where the client spends its time |
| [client-throughput](client-throughput.md) | What limited one client |
| [client-request-path](client-request-path.md) | A request without a chain of coroutines, and commits beside bursts |
| [filesystem-speed](filesystem-speed.md) | What limits databases on a mount |
| [cost-of-correctness-fixes](cost-of-correctness-fixes.md) | What the fixes on the data path cost |
| [separate-machines](separate-machines.md) | The runs on up to 600 machines |
| [soak-run](soak-run.md) | Resource use over an hour |
