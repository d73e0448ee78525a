# The deterministic simulator

## Problem

Copies must never diverge, and the cases that matter need three or four rare events in the right
order. Real processes give a few hundred faults in half an hour, and a failure cannot be replayed.
The aim was 100,000 seeds in ten minutes on 24 cores, so 0.15 s of CPU per seed, on production code.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Checking reads | Search for a linearization afterwards; or use the known order | The order of writes is known (writer epoch, request ID), so each read is checked as it returns, and the run stops at the first wrong byte |
| Byte-level history | One history per byte; intervals; cells | Each seed cuts its regions into cells of 1 byte to 32 KiB, at any alignment, and requests cover whole cells. Short cells and discards can match several writes, so a match is a range of writes |
| Payloads | Generate per write; slice a pool | Slices of one 16 MiB random pool: nothing to generate, and comparison is `memcmp` |
| Durability at acknowledgment | Parse the log in the test; open a copy | Copy the drives without unsynced data and open them with the production store. The check knows no format, and exercises recovery too. It scans every log, so it runs once per seed |
| Fault mix | All faults in every seed; a subset | A subset with random weights. Faults start a burst of requests first, so the background rate can be low and idle time is cheap |
| Isolation | A process per seed; threads; batches | Forked batches of up to 64 seeds. An abort costs only that seed |

A seed takes about 0.11 s of CPU, 11 simulated seconds and 26,000 events (busy machine).
Seeds 1 to 20,000 passed on commit 00c7ad7. On 1645f33, 100,000 seeds took 10 minutes on 20 cores,
and three failed: 41794, 51065 and 88080, described below. On 750370c, all 100,000 passed.

## Wrong guess: outside checks would catch the mutations

The first version checked the clients' history, the primaries' messages and the final replicas. In
600 seeds each it caught 18 of 27 mutations, eight of them in under 1% of the seeds. The survivors
need a second or third failure before a client sees harm. Three changes closed that:

- `ReplicaMonitor` checks the rule itself on each status, seal reply and etcd transaction.
- Composite faults build the precondition: uncommitted writes during a promotion, a source that
  advances during a copy, a deposed primary that reaches its backups again.
- The system repairs replicas that differ and rebuilds those that look damaged, which hid bugs. A
  repair path that runs in a seed without damage is now a failure.

| Mutation | Before: seeds per catch (from up to three catches) | After, with its faults from `mutations.txt` |
| --- | --- | --- |
| `stable_before_serving`, `store_members_before_start`, `ignore_log_position`, `no_image_valid_at` | none in 600 | 1 to 3 |
| `trust_restored_members` | none in 600 | 4 |
| `stable_before_members_stored` | none in 600 | 46 |
| `deleted_replica_confirms` | none in 600 | 116 |
| `support_after_withdrawal` | 600 | 1 |
| `append_without_seal_check` | 300 | 2 |
| `fence_passes_uncommitted` | 120 | 2 |

Those first seven are caught as broken rules, not as wrong answers to a client. Two mutations had no
effect at all. `start_before_durable` was stopped by a second check in the store, and now disables
that too. `obey_duplicate_start` cannot void a record, because liveness depends on identity; its hook
was removed. Only the Spin model covers it, merging twice in an epoch, voiding before `EpochStart`,
and comparing only the epoch.

## Bugs found

None lost data or gave a wrong answer; the Spin model had already found the divergences in block
copy. Each but the last has a scenario in `regression_test.cc` that was seen to fail without its fix.

| Seeds | Rate | Bug | Fix |
| --- | --- | --- | --- |
| 66, 84 | 3% | A wiped node has no chunks and so pings nobody. Its peers stayed withdrawn, the controller took that for a partition, and three machines never became healthy | A peer's withdrawal does not exclude a rebuild target |
| 770 | 1 in 2,000 | A recovering primary whose only source died retried forever: each retry counted as progress | Count only steps that succeed |
| 3758 | 1 in 8,000 | A copy failed at a damaged image block. A record retained for that very follower had replaced the block, so the repair saw no damage and no checkpoint ran | Checkpoint when a copy meets damage |
| 335, 3584, 3632 | 1 in 1,300 | A primary's drive hung while no log write was in progress (log full, or only reads). Both stall detectors watched log writes, so the chunk stalled for good | Release after 3 s without commit or catch-up, or a read of 2 to 4 s |
| 4683 | 1 in 5,000 | Concurrent drains each counted the other's rack, and left two | Serialize changes of node state |
| 6046 | 1 in 20,000 | A follower's copy timed out after late appends had closed its gap. It looked in sync, so no probe made it end the copy: checkpoints stayed suspended and verification failed | Retry catch-up while a copy is open |
| 41794 | 1 in 100,000 | A replica that was starting an epoch fetched a batch of records that overfilled its log. None could be checkpointed before the start, so the last append waited for good, with every later seal and the shard's other bulk records behind it | Append fetched records only while the log's reserve has room |
| 275 | Seen once | A replica started an epoch alone, and then had bit rot. Every merge that included it made the other two copy its image, although they had every byte, and only a serving primary repairs. The doubled timeouts of a slow recovery made each attempt last up to 48 s | End the epoch at once, and leave a replica with known damage out of the next merge |

The hung drive appeared only once the progress check left one node impaired, instead of repairing
everything first. 12,000 seeds had passed just before.

## Failures that were the simulator's

Each changed a fault or a check, so each is listed.

| Seeds | Cause | Change |
| --- | --- | --- |
| 9780 | A late health answer released the claim on a damaged machine, so two drives were wiped | Count damage at injection |
| 3896 | A snapshot taken between a start and its registration belongs to the boot that registers next, so this was a rollback within one boot with no witness left: the window that cannot be detected | Snapshot only registered nodes. Rollback within a boot runs with healthy witnesses |
| 25706 | A rollback within one boot removed only a record of 128 ms before the crash, which is inside that window | The 300 ms to 1 s before the crash begin at the node's first append after the snapshot |
| 180 | The controller answered a duplicate registration with a reset that no process obeyed | Count resets at the node |
| 133, 519 | A resize is refused with two racks up, and a write beyond the end is refused | Repeat the resize; treat the write as refused |
| 910 | Removals left two racks, so a resize was rightly refused | Return nodes to service first |
| 16924 | The blocks of a table sector with bit rot count as newer than every `seq`, which the audit of `image_valid_at` took for a violation | Skip that audit on the one drive with bit rot |
| 51065 | An open reported a full disk 0.1 s after space had returned, which is allowed | Repeat it, as for writes |
| 100024 | An operator removed one member after a restore while another was rolled back, which gives up two copies | In such seeds both hit one machine |
| 73 | A backup held a drain that was cancelled later, and a volume that was deleted later | Cancel drains after a restore; no volume deletion in such seeds |

In seed 1342 the system, by design, waits for an operator: after a restore, unverified chunks wait for
every member, and a member with a damaged store waits for them. The simulator runs `cleat node remove`.

A separate review of these changes found three that were less strict than what they replaced:

| Seeds | Finding | Outcome |
| --- | --- | --- |
| 133, 519 | `kOutOfRange` was accepted at any offset for the rest of the seed | Now only for a request issued beyond the acknowledged size |
| 4789 | The simulator restarted a node whose store had failed on bit rot during copy-forward, which hid a fault | The store was fixed (b7fa40f), and the restart is removed |
| 88080 | After one write error, no other machine is damaged or impaired for the rest of the seed | The failure was the system's, see below. The restriction is removed |

Wrong guess about 88080: that the controller was right to declare the replica of a disk with a write error lost.
It had been told so. Between the error and the end of the shard, a report listed every replica as lost, and a
rebuild then discarded the intact copy for good. The window is one thread hand-off, hence 1 seed in 100,000.
`shard_test.cc` hits it directly. Write and sync errors now occur on any number of machines, together with damage to
another.

The review also found that seeds with a metadata restore never rolled back a drive, which hid a loss of data
([rollback-and-restore.md](rollback-and-restore.md#both-at-once)). They now do.

## Two gaps in the checks

**Cancelled writes** were accepted in any seed that had filled a disk. No seed in 2,000 reached one, because a single
full disk never refuses a write for 5 s. With `fill_all_drives`, 63 of 1,000 aimed seeds do, and `CancellationChecker`
requires the waiting discard.

**Forced recovery** may lose writes, which no check here allows. So the first node dies 3 s before the second: the
survivor then has every committed record, and all checks stay strict. A lost node is wiped, or removed and later
restarted with its old replicas. A survivor that lags is not simulated.

## The last two of 100,000 seeds

On 176d6bd, two seeds left a chunk unavailable for the 60 s of the progress check. Neither gave a wrong answer.

| Seed | Cause | Fix |
| --- | --- | --- |
| 61525 | With one drive hung, the other two members each needed log space that only the other's start would free | [Overflow files](recovery-progress.md#full-logs) |
| 63023 | After a restore, every merge made two replicas copy the damaged image of the third | [The stable epoch](recovery-progress.md#a-damaged-image-after-a-restore) |

`recovery_test.cc` has a scenario for each, seen to fail without its fix.

After these fixes, seeds 1 to 100,000 ran in 20 parts on successive commits, and one failed. In 92131 a leader crashed
during a restore, and its successor told an opening client that the volume did not exist: only queries checked for a
half-written restore. Every look-up by name now does. No seed failed among 4,500 with a heavier
workload than any seed draws (1 MiB logs, three to six chunks, up to 20% bulk writes), nor among 12,500 with combinations
of restore, damage, full drives and interrupted recoveries.

In three of the 100,000, the simulator had to empty the drive of a damaged node that would not start. In the one
examined, an image was created while the directory was wiped. The chunkserver now removes such a file, unless it
crashes first. The other two came after that fix, and were not examined.

On 075d203, which has that fix for 92131, all of seeds 1 to 100,000 passed in one run: 351 s on 20 cores. 4,184 of them wrote an
overflow file, 1,122 forced a recovery, 134 cancelled a write, and 2 had a drive emptied as above.

## Release 0.3.0

Seeds 16,001 to 100,000 and 1 to 12,000 ran on `3a1152c5`, with the correction for seed 2253. Seeds 1 to 20,000 also ran on the code of `3be0a7d6`. Five failed, none with a loss or a wrong answer:

| Seed | Cause | Result |
| --- | --- | --- |
| 2253 | A copied directory crashed 0.5 s after its catch-up, before its mark was cleared. The check then stopped the third member, which M5 needs | The check is skipped beside such a mark |
| 31409 | [K604](bugs/k604-admitted-disk-refused-later.md) | Open |
| 82257, 89022 | After a restore, a merge was refused because another node retained a replica. The simulated operator did not name that node | It does now, and both pass |
| 94574 | A directory lost both its log and its identity, so the node exited and asked to empty it | The simulated operator does so now |

The default seeds cover slow nodes and handovers: of 500, 50 found a slow node and 350 had a direct handover. About 15,000 seeds with snapshots, on several commits, found
[K601](bugs/k601-truncated-summary-unnoticed.md), [K602](bugs/k602-forced-recovery-deletes-smaller-snapshots.md) and [K603](bugs/k603-restore-revives-lost-snapshot.md).

## Release 0.4.0

Seeds 1 to 100,000 ran on `207f5f2b` in one run. Two failed, both with a chunk that did not serve, and none with a loss or a wrong answer: 26605 by [K922](bugs/k922-record-damaged-after-witnessed-start.md),
and 59343 by [K1213](bugs/k1213-k1251-k1252-lifetime-of-forks.md). With `--faults clones`, [14 of 20,000](bugs/k1293-seeds-with-clones.md) failed.
