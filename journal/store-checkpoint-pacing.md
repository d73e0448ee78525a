# Checkpoint pacing

`disk-scheduler.md` has replaced the queue depths and slices that this entry describes.

## Problem

A checkpoint must not disturb foreground latency, yet must keep up. If it falls behind by more than
the payload cache, every payload is read back from the log, which slows it further; then the log
fills and writes are refused.

## First design, and how it failed

Start a replica's checkpoint one interval (32 MiB of log) after its oldest record, at queue depth 2.
Raise the depth to 32 with the backlog. End a slice on the event loop every 64 records.

A throwaway driver appended random 16 KiB records to one chunk on tmpfs, on the real event loop, with
32 in progress. The machine was very busy (load average 50 to 77 on 32 cores), so only the large
differences mean anything. The log filled, and appends stalled for over 100 ms at a time.

The guess had been that queue depth alone sets a checkpoint's speed. On a saturated loop the unit is
the *iteration*: each took in 32 records, while retiring 64 took about seven (collect, plan, two for
each 32 reads and writes, release). Short slices guaranteed starvation.

## Now

The depth rises to 128, and the slice grows with it, from 64 records to 576. Neither changes until
the backlog passes 1.25 intervals. Two alternating runs of each:

| | Refused admission checks | p99 | Longest append |
| --- | --- | --- | --- |
| Depth 32, fixed slices | 11,306; 9,541 | 1.2; 0.9 ms | 120; 111 ms |
| Depth 128, growing slices | 0; 0 | 1.9; 2.4 ms | 3.5; 3.7 ms |

At saturation the checkpoint now slows every write a little instead of stopping all of them. The two
changes were not measured separately.

At 5,000 records/s the loop's iterations took 43 to 68 µs of CPU at p99.9, and 80 to 136 µs at
p99.99. The longest was 0.5 ms. Before a checkpoint dropped its extent map ahead of its records, so
that the map freed them all in one slice, it was 0.9 to 1.6 ms.

## Many chunks on a slow disk

On separate machines, with about 170 active replicas in one shard and a disk that takes 1 ms for a
write or a flush, first writes to new space stalled for up to 17 s: the log was full. All tuning so
far had used a few chunks. A checkpoint is five to eight disk round trips in series (two snapshots,
creating the file, blocks, table, sync) even for a dozen records, and only 8 ran at once.

`CostTest.CheckpointsOfManyChunksKeepUpOnSlowDisk` reproduces it on the simulated disk: 170 chunks, new
space, 6,000 writes/s for 4 s, 4 to 16 ms for each I/O. Peak log use in MiB, and disk operations for
each write:

| Concurrent checkpoints | 8 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- |
| Sharing the queue depth equally | 172; 1.57 | 76; 1.29 | 95; 1.33 | 178; 1.65 |
| Writing their blocks in order of arrival | 174; 1.58 | 61; 1.31 | **59; 1.34** | 58; 1.39 |

I expected more concurrency to help monotonically. With equal shares every checkpoint finishes late,
the payloads leave the cache, and each must be read back from the log. In order of arrival the oldest
finishes first, and only the fixed round trips overlap. Commit 1320ac4 has both changes. On the
machines, the p99 of first writes fell from 17 s to 163 ms. The p50 stayed at 28 ms, against 10 ms for
a relay that writes only a log. That disk is probably saturated; this was not confirmed.

Two follow-ups:

- Replicas that take turns hold only half of the bytes that were logged since the oldest began to
  wait, so each may wait twice as long in the same cache (68d7114). Syncs in the test fell from 2,194
  to 1,587. Three times as long gained nothing more (1,586). One chunk's costs are unchanged.
- The higher concurrency had a cost that I first missed: a whole-chunk discard holds 20 MiB of table
  until it commits, so a shard could hold 1.3 GiB. Updates now reserve their pages (2c2ea50).

One sync for a whole round would need `syncfs`, which io_uring lacks, and which would flush other
programs' files too. The block layer already merges concurrent flushes.

## Spreading a checkpoint over time

On an idle disk, three bare logs at 6,000 writes/s each have a p50 of 0.22 ms and a p99 of 0.58, and Cleat's T3 had 0.86 and
3.2. The guess was that checkpoints cause the gap: twelve shards run theirs at the same time, each as fast as queue depth 2
allows. A trial limited their I/O to a multiple of the log's byte rate instead. T3 in ms, three alternating runs of 4 s:

| | p50 | p99 |
| --- | --- | --- |
| Four shards a server | 0.96, 0.77, 0.73 | 4.1, 2.4, 3.0 |
| Paced at 2 times the log's rate | 0.70, 0.75, 1.12 | 2.8, 3.2, 4.6 |
| At 1.4 times | 0.69, 0.74, 0.70 | 3.0, 2.8, 2.5 |
| At 2 times, with one log write in progress | 0.89, 0.77, 0.72 | 4.1, 3.2, 2.2 |
| At 2 times, with queue depth 1 | 0.97, 0.88, 0.77 | 3.6, 2.6, 2.1 |
| One shard a server | 0.66, 0.56, 0.54 | 1.4, 1.3, 1.3 |
| Paced at 2 times | 0.49, 0.53, 0.53 | 0.94, 1.2, 1.2 |
| Twelve bare logs at 1,500 writes/s each | 0.35, 0.31, 0.26 | 0.84, 0.90, 0.68 |

The guess was mostly wrong. The number of shards that share the disk matters far more than the pacing, and twelve bare logs
alone use up most of the 1 ms target. Why Cleat loses more to them than the bare logs do is not known; this ext4 has no
journal, so each sync may also write an inode block that other files share. Pacing gains nothing certain with the default
shards, and would make a copy or a repair wait up to a second for the checkpoint in progress, so it was not committed.

## Left on the table

The store is about 35% of a chunkserver's samples at peak on tmpfs: `pwritev` 15%, planning and
checksumming checkpoints 8%, encoding the log 4%, `lseek` 2%, releasing records 2%. No single item is large.

With a 128 MiB log, whose admission limit is 64 MiB, up to 54 MiB were in use at peak load, and the p99.9
was about 100 ms in five of six runs. Refused writes are the suspected cause; it was not confirmed.
