# K28: event loops waited for the file system's journal

**Found by** the project's benchmarks, where commits stalled for 3 to 7 s with all three replicas on one disk. An independent test (model-run) saw a shard's thread in `do_get_write_access`.

**Symptom.** With a device that hangs during a commit of the ext4 journal, the shard's thread and the control thread both blocked there. The node then answered nothing.

**Cause.** io_uring first attempts a read or a write on the submitting thread. ext4 journals the modification or access time before it honors the no-wait flag.

| Call on a loop's thread | Now |
| --- | --- |
| Reads, writes and opens through the ring | `IOSQE_ASYNC`, as every other disk operation |
| `open`, `fallocate`, `ftruncate` and `close` of the space reserve on XFS and btrfs | Through the ring, with a file for each part |
| `fstat`, `statx` of an open file, `fstatfs` | Unchanged: they need no I/O |
| Listing and creating the directory | Unchanged: only before the node serves |

**Cost.** A worker's wake-up for each operation: [20 to 60 us](../disk-submission.md) on an idle machine. With a load average of 150 on 32 cores, the commit p50 of the database mix on a disk
was 6.0, 2.0 and 1.4 ms, against 4.6, 1.0 and 1.2 before. On tmpfs it was 0.33, 0.39 and 0.66 ms, against 0.59, 0.43 and 0.63.

**Closed without proof of the first cause.** The original stalls have not recurred in any later benchmark. That virtual disk also [stalls by itself](../disk-stalls.md), and a bare writer with it. A disk that holds a quorum of replicas still stalls commits for as long as it stalls.

**Tests.** `test_held_journal_blocks_event_loop`. The benchmark suite's "slowest commit" of T3 looks for the original stalls.
