# Checking the promises from outside

## Problem

The model and the simulator share the authors' assumptions. The outside check runs real processes and
judges only what clients see. A 30-minute history has 8 million requests over overlapping byte ranges,
and a search for a linearization is exponential in the concurrency, here 128 writes.

## The checker

| Option | Verdict |
| --- | --- |
| Search, with a register for each block | Not built: requests span blocks, so the registers are not independent |
| Only "no byte is older than the latest acknowledged write" | Misses half of an unacknowledged write, and readers that disagree on an order |
| A precedence graph | Chosen |

The promises fix the order of overlapping writes: by writer, then by issue. If each byte names its
write, a read has an edge from every write that it saw and an edge to the next write of those bytes.
The history is linearizable exactly if a topological pass can give each request an instant within its
interval. Checking 17.6 million writes and reading back the disks took under two minutes.

One byte cannot name a write. So each sector is cut into two cells at a pseudo-random byte, and
requests cover whole cells. That keeps aligned pages and every alignment, and gives up writes under
8 bytes. Zeros name no discard, so the checker adds only the edges that every explanation shares.
Against an exhaustive search on 20,000 small random histories each: without discards it rejected all
8,351 incorrect ones; with a third of the writes discards it missed 128 of 5,909; it rejected no
correct one.

## Clocks

libfaketime 0.9.10 was tried first. Changing its rate made `CLOCK_BOOTTIME` jump backwards, by 5 s in
one trial and by 21 s with `FAKETIME_XRESET`, which no machine does. It also cost 7 µs a call with the
cache off. Time namespaces fix their offset when the process starts. A 70-line preload library with a
piecewise linear clock replaced both. The check asserts that the daemon read the false time, and the
daemons' logs show that they measured the drift.

## Can it fail?

The first run passed, which proved nothing. So the daemons were built with one `CLEAT_MUTATION` on,
and ran for 60 s:

| Mutation | Result |
| --- | --- |
| `ignore_depends_on`, `no_deduplication`, `abandon_write_on_timeout`, `ignore_log_position` | Stale reads |
| `no_read_confirmation` | Reads answered by an isolated primary |
| `one_seal` | Missed at first: the controller prefers an in-sync replica. Caught, as stale reads and unequal replicas, once `make_stale_replica_primary` left it no choice |
| `merge_without_epoch_filter`, `checkpoint_past_stable` | Missed. The simulator catches both |

## NBD and mounts

Block status and the mount's readers were tested only without faults.

| Option | Verdict |
| --- | --- |
| Ask for block status on the existing volumes | Every 2 MiB unit of their regions is written within seconds, so no hole would be left to get wrong |
| A separate checker for each front end | A second, weaker definition of a stale read |
| **One more volume for each, whose clients write the same history format** | Chosen. A hole is a read of zeros, and a write to a mount lasts until its `fdatasync` returns |

The page that is written next is a function of the time, so readers probe the newest pages without talking to the
writer. Each page fills a hole of its own on NBD, and is an append on the mount. These clients have one request
outstanding and use one file, so they say nothing about renames, reused extents or the order of NBD requests.
The checker now also rejects any read that a writer answers after its successor has opened, even with current data.

## Power loss

`SIGKILL` keeps the page cache, and on tmpfs a chunkserver skips its syncs. So the real sync calls were tested only
by the power loss of the separate machines. A control experiment there wrote 256 KiB in each way, and cut the power:

| Write | Survived |
| --- | --- |
| Buffered overwrite; direct write to a new file or to fallocated space | No |
| **Direct overwrite without a flush** | **Yes** |
| Direct with `O_DSYNC` | Yes |

Log appends are direct overwrites, so those runs cannot show that an acknowledged write was flushed. This kernel has
no device mapper, and so no `dm-flakey` or `dm-log-writes`. A loop device passes flushes to its file as `fsync`, so a
FUSE file that caches writes in memory is a disk with a volatile cache, and killing its process is a power loss.
It stores random sectors early, which also tears blocks.

A flush covers the whole device, so the log's frequent flushes hide a missing sync of another file unless ext4's
metadata depends on it. Only the simulator tracks each file by itself.

Four deliberately broken builds each failed their first run:

| Defect | Reported as |
| --- | --- |
| Log writes without `RWF_DSYNC` | After the first power loss of two nodes, both logs were damaged and a chunk never served again |
| No sync of an image at a checkpoint | After the first power loss of all nodes, no replica could be exported |
| Block status ignores records that are not checkpointed | Stale reads on NBD |
| A read-only mount skips three of four journal refreshes | Stale reads on the mount |

## Overflow files

`recover_lagging_backup_during_flood` was meant to overflow a log. With 32 MiB logs, polling found no overflow file
in six failovers. With `--pages` and 2 MiB logs it found 12 in four, so that is a run of its own.

## What it found

No wrong data. Of availability:

1. **A connected quorum stalled for good.** A backup could end its withdrawal of support only through
   the controller. Cut off from it, with the third replica dead, it let the primary release an epoch
   every second. The scenario excused this briefly; the release is now relayed through the primary,
   and the scenario is strict again.
2. **An empty etcd ended every open handle.** Before a restore, the controller said that the volume
   was deleted. An ID that the metadata never allocated is now "unavailable".
3. **A pause counted as disk latency.** 31 pauses of all three chunkservers, of 0.3 to 2 s, marked
   every tmpfs disk slow and moved 11 primaries. A fix followed; this run was not repeated.
4. **Case C5 can exceed lease + 5 s** (open; figures in `docs/guarantees.md`). A chunk has one copy
   stream with one read ahead. For 0.69 GB, a write queue depth of 32 instead of 4 took 2.06 s instead
   of 2.44 s: one run each, too little to adopt. Running five variants at once was a mistake: they
   disturbed each other, and all took 15 s or more. Copying several ranges of a chunk at once is the
   untried remedy.
5. **Catch-up can fail to converge** (open). With 96 MB/s on one chunk, a 128 MiB log and an overloaded
   machine, a restarted replica was still behind after 120 s. One successful fetch resets the doubling
   of the copy rate, which is the suspected cause; 96c5d36 changes that, but the case was not run again.
   With the default log it converged.

## Operator mistakes and killed clients

A killed NBD client and its successor are one writer in the history, so a late write is a violation of the issue order.
A `stat` on a mount is a read of zeros from the file's size on. The history cannot express an accepted loss, so the
scenario with a lagging survivor gives a rolled-back disk every write, and the forced recovery must choose that disk.

Six new scenarios ran once each against release 9f2d265, and all failed:

| Scenario | On the release |
| --- | --- |
| `kill_nbd_clients` | Reads returned the dead client's writes |
| `fence_running_and_paused_mount` | A stale answer after the fence |
| `delete_volume_in_use` | The volume was deleted |
| `start_three_on_empty_directories` | Four chunks were still lost after 120 s |
| `force_recovery_with_real_disks` | The command was accepted |
| `force_recovery_beside_lagging_survivor` | Acknowledged writes were lost |

## Replicas with an unfinished copy

The power-loss run of 134136a reported 3,606 ranges as being on one disk, all in one of its snapshots. No read was wrong,
and the history passes without that snapshot. `cleat inspect` had refused to export two members of one chunk, because their block
copies were unfinished, and the check counted such a replica as no copy. That was right while it could not be part of a quorum. One of
the two had taken a floor a second earlier, and was acknowledging writes.

| Option | Verdict |
| --- | --- |
| Count a replica that cannot be exported as a copy | Accepts a partial replica that acknowledges without logging |
| Skip the chunk in that snapshot | The same |
| **Export its image blocks and logged records with a test program, and compare every byte** | Chosen; [now part of](bugs/k216-export-before-forced-recovery.md) `cleat inspect` |

The disks of that run were gone, so its snapshot could not be checked again. `cut_power_beside_partial_replica` provokes a partial
replica instead: five faults gave 12 incomplete replicas, 8 of them with a floor. The history passes with their bytes, and has 2,627 such
reports without them. Two incomplete members of one chunk did not occur again.

## Runs of commit 134136a

The local runs shared 32 cores with other work, at a load average of 45 to 85. Runs 3 to 5 have the new durability check.

| Run | Flags of `run_check.py` | Scenarios | Faults | Acknowledged writes | Stall | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `--duration 780 --seed 817` | 90, of 62 kinds | 400 | 1,790,496 | 13.1 s | Passed |
| 2 | `--duration 300 --seed 818 --power-loss --write-rate 500`, 128 MiB log | 25, of 6 kinds | 58 | 99,120 | | Failed, as described above |
| 3 | The same | 24, of 6 kinds | 56 | 97,612 | 2.9 s | Passed |
| 4 | Seed 819, three chunkservers, 1,500 writes/s, only losses of all nodes | 26, of 3 kinds | 47 | 191,282 | 2.0 s | Passed |
| 5 | Seed 820, 120 s, only `cut_power_beside_partial_replica` | 5 | 30 | 94,286 | 5.2 s | Passed |
| 6 | 6.7 minutes on ten machines | | 15 | 634,497 | 4.8 s | Passed |

After two more fixes, to the start of an epoch and to forced recovery, commit 6aeb173 passed `--duration 300 --seed 846` (33 scenarios, 136 faults,
671,541 writes, a stall of 13.1 s) and 240 s of `--power-loss` with seed 847 (17 scenarios, 45 faults, 120,458 writes, 5.9 s).

A restore now makes every chunk wait for a lease, so `restore_stale_metadata` is within 2 s of the stall limit.

New in run 1 were a second disk that is wiped, hangs, fails or is absent, a late exit report, failures while the network
threads were measurably busy, and `sendfile` and a mapping on a fenced mount. On a build without the watchdog, the last one reported
stale reads at once. A simulated power loss now kills the watcher too, which would otherwise report the exit.

**Run 6** had six chunkservers on ext4 with four cores each, three machines with a controller and an etcd member, and one client
machine. Its two volumes had 12 chunks, and writers at 1,000 requests/s that were replaced every 23 s. The chunkservers began on
release 9f2d265 with three shards, and each came back from its first power loss upgraded. Two later got a second disk.

| Power loss of | Count |
| --- | --- |
| One chunkserver | 7: six held primaries, one was merging its logs, one was cut off first, and one was receiving a drain |
| Two chunkservers, with primaries | 1 |
| A controller, an etcd member and a chunkserver with primaries | 2, one with the leader |
| All chunkservers | 3, one of them 3 s after a restart; and once at the end |
| All servers, while a chunkserver had been down for 17 s | 1 |

In four snapshots after total losses, every acknowledged byte was on two disks. That power loss [keeps unflushed direct writes](#power-loss).

**Not covered:** a merge of logs on a disk that drops unflushed writes, a power loss of one of two disks, `-shm` files and programs on a
fenced mount, and a failure while the shard is known to be saturated: the busy network threads may have had only bulk frames.

### Overload on separate machines

The six storage machines of run 6 then ran `bench/machines.py load` on new data. [The main figures](figures-of-0.2.0.md#overload) are from runs of 30 s;
those of the release came four minutes later. The peak was taken from three runs of 8 s, which completed 2,001, 2,262 and 1,978
writes/s a machine when offered 2,000, 3,000 and 4,000. The last had 19 new epochs: mostly, one machine's disk made no progress. That machine
also released 7 epochs under the release. Its replicas may still have been catching up in the run at 2,300.

Runs of 15 s at 4,600 writes/s, all with the servers of 134136a, located the loss:

| Client; servers' settings | Completed writes/s a machine |
| --- | --- |
| 134136a | 2,426; 2,578 |
| Release 9f2d265, alternating with the row above | 3,575; 3,496 |
| 134136a with `polling = false` | 2,413 |
| 134136a; `network_threads = 0`, just after a restart | 2,569 |
| The same, and `poll_time = "100ms"` and a 192 MiB cache | 2,404 |
| A build from about 9ffb40a, just after a restart | 1,615 |

So the cause is in the library or in the load generator, and is neither polling nor the network threads. It was not traced. The suspect is the
chunk's window: the release let latency rise 50 ms above the fastest answer, and it now aims at about 50 ms in all.

An earlier trial, on machines of two cores with an intermediate build, completed 1,042 of 6,000 writes/s, and 60 chunks changed their epoch
in the first seconds after their creation. Its logs were not kept. On other four-core machines, cc2f011 completed 2,536 of 2,500 and 2,802 of 12,000, with no new epoch.

## Runs of commit 7c60f9f

All shared a 32-core machine with other work, at a load average of about 40. The stalls are the longest unexcused ones.

| Run | Flags of `run_check.py`, and chunkserver settings | Scenarios | Faults | Acknowledged writes | Stall | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `--duration 780 --seed 141`, 2 shards, without the new scenarios | 47 | 170 | 613,169 | 10.0 s | Failed after 5 minutes |
| 2 | `--duration 300 --seed 142 --power-loss --write-rate 500`, 1 shard, 128 MiB log | 29, of all 6 kinds | 61 | 108,787 | 4.5 s | Passed |
| 3 | `--duration 780 --seed 141`, 2 shards | 122, of all 56 kinds | 454 | 1,727,969 | 11.9 s | Failed, with two reports |
| 4 | `--duration 420 --seed 144`, 1 shard, 64 MiB log; floods, lagging backups and seven new scenarios | 62, of 10 kinds | 507 | 1,409,454 | 3.7 s | Failed |
| 5 | The same for 300 s, with a 128 MiB log | 42, of 10 kinds | 345 | 1,062,431 | 4.6 s | Passed |
| 6 | `--duration 60 --seed 141`, 2 shards, with `leased_read`; `split_primary_with_clients` and fenced mounts | 13, of 2 kinds | 56 | 156,990 | 3.1 s | Passed |

Each failure was the check's own:

- **Run 1.** A mount now answers `ENOSPC` on a full cluster, as documented, and the check's client exited on it. It records
  that status now, which the checker accepts only while all disks are full. A run with seed 143 had the same client, and
  was stopped in its first minute.
- **Run 3.** Two of the new `stat` calls succeeded on a writer's mount, 6 and 8 ms after it was cut off, with the right size.
  The mount's lease allows that, but the checker required a quorum for every read. They are now `leased_read` events, exempt from
  that one rule for 250 ms. The recorded history of the mount, with its `stat` calls relabelled, has no violation. The run was not repeated.
- **Run 4.** Twenty writes of 16 to 32 MiB got the documented `CLEAT_TOO_LARGE`: the log was too small for the default workload.

In run 1 an append to a full cluster took 11.2 s, where the manual says that writes wait for 5 s. That is twice the
[wait of one chunk](filesystem-full-cluster.md), which is now shared. In run 3, the slow backup stalled writes for 7 to 8 s with the default log, and in runs 4 and 5 for
at most 4.1 s with small logs. That was not traced.

**Not covered,** beyond the list of the next section: a forced recovery that really loses writes, killed NBD clients over TCP, locks and
names on a mount other than the lookup in `stat`, and credentials. Nothing outside confirms that the slow backup took a floor.

## Runs of the release

Commit 85e2e4a differs from 19767fc only in when a standby controller reloads its metadata. Every local run was on a
machine that was otherwise busy, and every run also had the NBD and mount clients.

| Run | Scenarios | Faults | Acknowledged writes | Reads | Longest unexcused write stall |
| --- | --- | --- | --- | --- | --- |
| 19767fc, 25 minutes, seed 1548, 12 cores | 234, of all 45 kinds | 790 | 3,144,422 | 3,859,180 | 12.6 s |
| 19767fc, 5 minutes with `--power-loss`, seed 1614, 8 cores | 22, of all 6 kinds | 47 | 87,977 | 286,606 | 1.0 s |
| 19767fc, 3 minutes with `--pages` and 2 MiB logs, seed 1615, 4 cores | 27 floods with a lagging backup | 231 | 246,792 | 142,753 | 5.3 s |
| 19767fc, 8.6 minutes on ten machines | | 19 | 700,521 | 799,629 | 4.4 s |
| 85e2e4a, 10 minutes, seed 1625, 8 cores | 92, of 45 kinds | 311 | 1,177,947 | 1,474,118 | 10.4 s |

All passed, and all but the power-loss run at the first attempt. Its first attempt ended after 6 s, because a paused
chunkserver received `SIGHUP` and exited cleanly. The shell that had started the check in the background had just ended,
and two Python processes without Cleat reproduced the signal. That history had no violation. The second attempt had
the same command and seed, in the foreground.

**The 25-minute run** had these faults:

| Kind | Count |
| --- | --- |
| Processes | 284 kills, 93 pauses, 4 terminations |
| Network and clocks | 76 partitions, 4 periods of packet loss, 23 false clocks |
| Disks | 39 full, 23 wiped, 14 rolled back, 8 corrupted, 7 with truncated files, 3 failing, 3 slow |
| Administration | 28 drains, 12 metadata restores, 4 forced recoveries, 3 removals, 9 changes of limits |
| Writers | 130 replaced, 8 killed, 3 paused, 12 floods |

After a fence, writers issued 1,155,690 writes and 116,175 reads, and none succeeded. The run also had 101,943 retries,
1,472 requests from isolated sites, 383,943 ranges found on two disks, and 2,092 epochs with one primary each. NBD and the
mount had 37,000 acknowledged writes and 142,000 reads each. The longest stall followed a restore with a rollback, and
is only 2.4 s below the limit. The likely cause is the rule that verification waits for a whole lease if a member lacks its
replica; it was not traced.

**The power-loss run** cut one chunkserver 7 times, two 4 times, and all that were running 17 times. After each of those 17,
every acknowledged byte was on two disks. No log, image or identity file was found damaged. **The run with small logs**
created at least 50 overflow files.

**The separate machines** were five chunkservers on ext4 with two cores each, three machines with a controller and an etcd
member, and two client machines, whose writers were replaced every 23 s.

| Fault | Count |
| --- | --- |
| Power loss of one chunkserver; of two | 4; 2 |
| Of a controller, an etcd member and a chunkserver | 3, two with the leader |
| Of all chunkservers | 3: one with a lagging replica, and one 2 s after a restart |
| Of all servers; of all machines, with the clients | 1; 1 |
| Partitions | 4: one of them one-way, and one of all controllers for longer than a lease |
| Wall clocks of the eight servers stepped by +1 hour or -2 minutes, and back | 1 |

After each of the five total losses, and once at the end, every acknowledged byte was on two disks. As
[shown above](#power-loss), that power loss keeps unflushed direct overwrites.

**Not covered:**

- Real drives and their caches. etcd never lost an unflushed direct write or a torn sector, and no power loss met an overflow file.
- On a mount, everything but whole pages of one file. On NBD, concurrent requests, trims and TLS.
- Overload beyond two flooding writers, and more than five chunkservers or twelve chunks.
- Chunks with more than 64 MiB of data, so the limit of the stall bound was not measured again.
- A failed save of `chunk-records`, and a standby that misses a restore. Only simulated tests have those.
- Steps of the monotonic clock on separate machines, and the rate of the bandwidth limit.

## Earlier runs

| Run | Scenarios | Faults | Acknowledged writes | Reads | Longest unexcused stall |
| --- | --- | --- | --- | --- | --- |
| 30 minutes, 5 chunkservers with 2 shards, commit dee6688, on a machine at two to three times its capacity | 286 | 772 | 3.5 million | 4.5 million | 6.1 s |
| 20 minutes, 3 chunkservers, 144 MiB logs, scrub every 20 s | 243 | 619 | 1.6 million | 2.0 million | 4.1 s |
| The same with 6 chunkservers, and rebuild and balance after 1 s | 228 | 630 | 1.7 million | 2.1 million | 9.3 s |
| 30 minutes, 5 chunkservers with 2 shards, commit 96c5d36, seed 7, all scenarios, on a busy machine | 330 | 910 | 3.6 million | 4.4 million | 11.0 s |
| 11 minutes, 5 chunkservers with 2 shards, commit 1b57dae with three new scenarios, seed 42, on a busy machine | 99 | 283 | 1.3 million | 1.6 million | 10.6 s |
| 30 minutes, the same cluster, commit ff7dda9, seed 1301, all 41 scenarios, on 8 cores of a busy machine | 340 | 993 | 3.7 million | 4.5 million | 10.5 s |
| 8 minutes, the same cluster, the code of commit 176d6bd, seed 1342 | 83 | 253 | 1.0 million | 1.2 million | 10.1 s |
| 7 minutes on separate machines | | 13 | 0.3 million | 0.3 million | 7.6 s |

All passed. The first 30-minute run preceded the scenarios for stale primaries, failing writes and restores.

The separate machines were three servers, each with a chunkserver, a controller and an etcd member on
ext4, and one client machine. The faults were power loss on one (3 times), on two, and on all (4 times,
once with a lagging replica and once just after a restart), three partitions, and wall clocks stepped
by +1 hour and -2 minutes. After three of the total losses, `cleat inspect` found every acknowledged
byte on two disks. This is weaker than it sounds: that power loss drops unsynced page cache and file
system metadata, but keeps completed direct writes and tears no block. Only the simulator drops those.

The run on ff7dda9 was the first attempt with its seed. It also had 116 writers, 609,000 writes issued after a
fence (none took effect), 115,000 retries, 2,025 requests from isolated sites, 546,000 ranges found on two disks,
6,336 `CLEAT_NO_SPACE` and 596 `CLEAT_CANCELLED` results, and 1,516 epochs with one primary each.

That run precedes 176d6bd, which fixes a loss of writes that the simulator found in the verification of restored
metadata. On 176d6bd only the six scenarios for restores, moves and lost disks ran, with seed 1335. The first attempt
failed in the harness: `force_recovery` ended before its two wiped nodes had joined again, so the next scenario's
drain was rightly refused for lack of racks. The scenario now waits for them. The same seed then passed: 150 s,
16 scenarios, 89 faults, 0.27 million writes, and a longest stall of 1.2 s.

Earlier stalls, at 6,000 pages/s on three chunkservers and an idle machine: a killed primary 0.50 s in the median
and 0.55 s at most (20 faults), a paused one 0.51 and 0.58 s, `SIGTERM` 0.04 and 0.06 s. Neither 31 pauses of up to
0.3 s nor 10 minutes saturated at 29,000 writes/s caused a new epoch. These were not repeated on ff7dda9.
Losing the controller leader together with a primary took up to 4.2 s in earlier runs.

## Review of 098f752 to ff7dda9

An independent reading of the changes found no lost write, wrong byte or use of freed memory, and 400 new
simulator seeds passed under AddressSanitizer. It found these:

1. **Reads could block writes indefinitely** (fixed in 8cc2063 and 9495889). At a nearly full log, every request
   of a volume, reads included, renewed its 10 ms write pause. Under steady reads no write started, so none was
   refused, and a primary whose checkpoints hung never released its epoch. The existing test had no reader.
   Starting one write between two pauses was only half of the fix: the log then filled so slowly that a backlog
   of 6,000 writes waited 13.1 s in the simulator. With a release after 3 s without an image write, it waits 3.0 s.
   The outside check has no fault that hangs checkpoints, and could not have found this.
2. **The checker had become less strict** (fixed). It accepted `CLEAT_CANCELLED` for any request after the first
   full disk. It now does so only for a write that was incomplete during that outage.
3. **A full cluster was hardly checked** (fixed). In the 11-minute run no write reported `CLEAT_NO_SPACE`, because the
   disks were not full for long enough. A longer scenario, and retries after that status, now reach cancellation.
4. **Removing a limit does not end a wait in progress** (open, documented). After 20 MiB at 1 MiB/s, the next write
   waited 18 s although the limit was gone. `VolumeThrottle::WaitUntilPaid` would have to poll while it sleeps.

Volume limits, floods and forced recovery got scenarios. With limits of 500 and 1,500 IOPS, the six handles
completed 77% and 91% of the limit; a request that crosses chunks counts twice, and only requests within the
2 s interval are counted. The bandwidth limit is set during faults, but its rate is not checked.

## Review of the changes after eb051b7

A reading of the changes to recovery, restores, the store, the client, NBD and the mount found no lost write or wrong
byte, but see the end of this section. It found these:

1. **The congestion window could deadlock a client, without any fault** (fixed in 5739bad). A connection's two lanes each
   have a FIFO limit, which was safe only because writes asked for it in issue order. A write that waited in its chunk's
   window was overtaken by its dependents on the other lane. With one chunk doing so in each direction, both limits were held
   by writes that waited for writes without one: 32 of 132 completed. It takes 8 MiB of small and 64 MiB of bulk
   dependents on one shard, which neither the seeds nor the outside check had produced.
2. **A chunkserver that starts against an empty etcd exits**, although the manual said to start it before a restore.
   systemd starts it again within 2 s. The first version of `restore_after_promotion_and_rollback` followed the manual
   without a supervisor, and failed; it now starts the chunkservers after the restore.

No existing fault test or simulator check was reseeded or weakened in order to pass. Two had become less strict, and are
strict again: the simulator excused an exit for corrupt data after any damage instead of only after a truncation, and
the rewritten isolation test had lost its 10 ms bound on the neighbor's writes. New fault types change what every seed
executes, so `failed_seeds.txt` no longer replays the original failures.

The reading missed three wrong answers that were found otherwise: an unconstructed value in the mount's journal reader
(30dd2b4, by UBSan), a volume reported as absent during a restore (19767fc, by a seed), and a standby's mixed metadata
(85e2e4a).

## A restart that found its port in use

One short check failed because a chunkserver, started 4 ms after its predecessor was killed and reaped, exited with
"Address already in use" while another node was down. The likely cause is that the kernel destroys a dead process's
io_uring in the background, and a pending poll holds the listening socket until then. It was seen once and not
reproduced. A daemon now retries `bind` for one second.

## Stalls that are not explained

The cause was found later: [a failed send that repeated itself](bugs/k17-failed-send-livelock.md).

Commit dab259f passed 100,000 seeds and a 4-minute power-loss form. On a machine with a load average of 40 to 100, it failed three other runs, none of them with a wrong answer:

| Run | Failure |
| --- | --- |
| Long form, seed 151 | A stall of 17.7 s in `split_primary_with_clients`, one second after a node's rebuild and six after two restarts. For three chunks, the two connected members released one epoch after another with "recovery makes no progress", until the third returned. One node was in every such pair |
| Short form | The same for 16 s in `delete_volume_in_use`, right after `rebuild_dead_chunkserver`, until the killed member returned |
| Short form | After `isolate_primary`, three chunks stayed degraded for 120 s, and the status listed no copy. The node that had been isolated took two floors for one chunk, and then logged nothing |

A further short form stalled one chunk in the same way, with epochs that ended at the 3 s timeout of a copy. Six runs of 100 s with only `isolate_primary` and
`kill_primary_of_lagging_backup` passed.

| Short forms, several at once | Failed |
| --- | --- |
| dab259f | 3 of 13 |
| Without 0dc5cbd and 7c407c0, the last changes to how a follower starts an epoch | 1 of 16: degraded for 120 s |
| dab259f with `network_threads = 0` | 0 of 12 |

So those two commits are not the only cause. No seed shows the fault, which points to what the simulator lacks: network threads and the event loop's slices. The last
row fits the former, but twelve passes also occur by chance about one time in six.

## On an overloaded machine

On commit `ea68f3d`, the long form, the power-loss form and 20 short checks ran beside the test suite, at a load average of about 170 on 32 cores.
No answer was wrong. The first two, and 2 of the 10 short checks under `nice -n 10`, exceeded the stall bound, with waits of up to 27 s. The 10 without `nice` passed.
Writes waited for 5 s even between the faults, so the lack of CPU time is the likely cause. The stalls were not traced.

## Release 0.3.0

On commit `3a1152c5`, both forms ran beside the test suite, at a load average of 60 to 220 on 32 cores.

The power-loss form passed: 19 scenarios, 135,000 acknowledged writes, and a longest stall of 5.5 s. An earlier run on `3377a1e7`, at a load of 290, did not become healthy within 120 s. Its nodes reported stalled disks.

The long form (`--duration 1800 --seed 1`) **failed**, and was not repeated. In 180 scenarios, with 4.4 million acknowledged writes and 5.4 million reads, it found no lost, stale or torn data. It had two violations:

| Violation | Trace |
| --- | --- |
| One chunk stalled for 35.7 s in `mix_random_faults` | A member of that chunk was replaced 4.5 s into the scenario. One node was then cut off and another killed. The controller granted nothing until the first returned, and the chunk served 0.9 s later. The scenario computes its outages from the members at its start, so it probably missed a lost quorum. The logs do not list the members, so this is not proven |
| The file library's writer had a read answered 4 ms after its site was isolated | The answer was current. The writer serves cached reads under its lease of 250 ms, but the check recorded only `stat` and the page cache as `leased_read`. That this read came from the cache is inferred |

A file writer's reads are now recorded as leased ones. `RandomFaults` still has to follow changes of the members. A run of 900 s on `3377a1e7` passed.

## Before release 0.4.0

Both forms ran beside builds and other tests, at a load average of 30 to 110 on 32 cores.

| Form | Build | Result |
| --- | --- | --- |
| Long, `--duration 1800 --seed 1` | `c318a2ad` | Stopped after 100 s, by [an outdated harness](bugs/k1058-outside-check-readers.md) |
| Power loss | `c318a2ad` | Passed: 20 scenarios, 156,000 acknowledged writes |
| Long, the same flags | `a4477672`, with the corrected harness | Passed: 70 scenarios, 2.1 million acknowledged writes and 4.6 million reads. The longest write stall was 13.3 s |

## Release 0.4.0

Both forms ran on `207f5f2b`, beside the test suite and the simulator, at a load average of 30 to 170 on 32 cores.

| Form | Result |
| --- | --- |
| Power loss | Passed: 22 scenarios, 178,000 acknowledged writes |
| Long, `--duration 1800 --seed 1` | **Failed**, and was not repeated. In 163 scenarios, with 4.3 million acknowledged writes and 4.9 million reads, no data was lost, stale or torn. Five writes in one scenario exceeded the stall limit: [K1292](bugs/k1292-readers-starve-limited-writer.md) |

An independent test of the core (model-run) had checked `c3115942` with its own clients and checker, which detected nine of nine planted violations. Its 43 rounds had 1.57 million writes, 1.12 million reads, 7,793 snapshots,
2,761 kills, 146 pauses, 424 partitions, 186 power losses and 437 rollbacks. Durability, current reads, order, atomicity and fencing held. The consistency of snapshots did not, in four rounds:
[K1211](bugs/k1211-k1212-repeated-writes-and-snapshots.md), which is fixed.
