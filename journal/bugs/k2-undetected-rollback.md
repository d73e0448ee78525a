# K2: an undetected rollback lost an acknowledged write

**Found by** the simulator (seeds 3896 and 25706), whose fault was then narrowed, and listed in the manual. Independent tests of real
processes (model-run) showed both forms.

**How it showed.** Member C was down, and A and B acknowledged a write. Both stopped, and B's directory was restored from an earlier copy.
B and C merged their logs before A returned, and the write was gone from a healthy cluster. The rollback could be 200 ms long, or reach
back to B's last start if the controllers had stopped too.

**Cause.** The only evidence was B's log position, in the memory of its peers and of the leader. The leader stored it only when B registered or went down.

**Fix.** Three layers (M3, M5).

1. The leader stores each node's advanced positions about once a second, so they survive a power loss of the whole cluster.
2. The `identity` file keeps the log's inode number and creation time. A backup tool, `cp` or `rsync` creates another file, so a node knows when it runs on
   a copy, however recent. Its replicas then count in a merge only if all three members reply, until each holds everything that a current
   primary has. They also seal the current epoch, since the copy may lack a seal. A node that stopped gracefully has reported its final
   positions, so moving its directory costs nothing. `spec/rollback.pml` checks the rule, with one mutation for each of its three parts.
3. If a merge includes a member that has restarted and not caught up since, it waits up to 300 ms for the third reply. The leader delays
   such a grant for up to 3 s while the third node may be starting. A first version waited only for a member that answered pings, and so missed one that was 10 ms slower to start.

**What remains, and why.** A rollback *in place* (a block-level snapshot, or a disk that drops synced writes) is still missed if it removes only
about the last 200 ms, or 2 s when the leader stops too, and if A stays away until B and C have merged. Compare two runs. In the first, A and B
acknowledge a write, both crash, and B's disk returns to the moment before. In the second, both crash just before the write arrives.
B's disk, C and etcd are the same in both, bit for bit, because an acknowledgment waits for two disks only. In the second run two intact replicas
must serve without A, so they also serve in the first. Only a third durable witness of each write before its acknowledgment, or waiting for A after
every double crash, would close this. The first gives up the quorum of two; the second makes a power loss that destroys one machine an outage.

A writer that survives does know of its acknowledgment. It could report the loss afterwards, which was not built. It cannot prevent it: a merge
that waits for the writer never ends if the writer has stopped too. The same holds for [K9](k9-restore-rollback-removal.md).

**Rejected.** Positions in the peers' own files: the one peer that has seen them is A. A longer wait for a member that is down: it
only moves the limit, and spends the whole stall bound.

**Cost.** One etcd write a second for each busy node, at most 1,000 in all, batched 100 to a transaction. One more probe for each follower and epoch.
A failover beside a member that has just restarted takes 300 ms longer.
A chunk whose member runs on a copy made after a crash is unavailable while another member is down; if that one is lost, it needs a forced recovery.

The extra probe shifted the timing of `InterruptedCopyEndsAfterLateAppendsCloseTheGap`, which then showed an older race: during a copy, a record could pass
an earlier one that waited for log space, and take that space. It now queues behind it.

The first version never left a damaged replica out of a merge that had a copy. If the copy was the damaged one, the chunk then changed epochs for good. The simulator found that
in one of 1,500 seeds with both faults (`MergeRulesTest.MergeExcludesDamagedReplicaThatIsACopy`).

**Tests.** `DiskHistoryTest.RollbackIsDetectedAfterAllProcessesHaveStoppedTogether` and `RecentRollbackTest`. The simulator's
`restore_copied_directory` rolls back by as little as a few microseconds among all other faults, and catches the mutation `copied_replica_votes`.
`test_undetected_rollback_loses_write[in-place]` shows what remains, and is expected to fail.
