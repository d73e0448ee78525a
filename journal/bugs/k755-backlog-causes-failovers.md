# K755: a backlog over many chunks causes failovers (narrowed, still open)

**Found by** an independent test of storms (model-run).

**How it shows.** Four volumes of 300 chunks with 8,000 writes in progress each cause about 5,000 failovers in 30 s, on disks that queue.

**Cause.** Each chunk has its own window, so a disk's queue grows with the number of chunks. The stall detectors see one chunk, and take that queue for a hung disk.

**Failed attempt.** A primary refused small backlog writes with `kOverloaded` while its log's queue delay exceeded 250 ms plus two write latencies. One run had 864 failovers, on a machine
with four runnable threads for each core, and no baseline under that load. Most of the logged ones were "recovery makes no progress". The gate sees no backup's queue, and was not kept.

**Fix.** No gate. The detectors now count the disk's progress for other chunks:

| A record waits for | It has not stalled while |
| --- | --- |
| The primary's log | That disk completes any write each second |
| A backup's log | The backup's status says the same of its disk, in a trailer that 0.3.0 ignores |
| Log space, at any member | Checkpoints write. That had counted for only 10 s, and not at all for a fetched record |

The writer would have reported the primary after 8 s instead, so the primary answers its oldest queued record with `overloaded` every 4 s. A write that has lacked log space for 10 s gets a commit's priority.

**Failed attempt.** At first a log write of over 1 s still counted as a hang, and log space for only 10 s. The reproduction then had 1,564 failovers, against 3,445 before.

**Later.** A backup also reports a fetch or a start that waits beside a full log. That extends a recovery to 10 s, and suspends the rule for slow links.

**What remains.** Of 20 runs on an overloaded machine, 13 had no failover, six had 1 to 7, and one had 119. Most of those also had planned handovers, probably from [K991](k991-full-logs-make-nodes-slow.md), whose recoveries can fail under the backlog.

**Cost.** One hung log write among others that complete now ends the epoch after 5 s instead of 1 s. A slow disk with a full log loses its primaries only through the slow-node detector.
The queues are as long as before, so a real failover under such a backlog can still take several epochs.

**Tests.** `SaturatedDiskTest.LongQueuesOfTheLogsCauseNoFailover` and `test_backlog_on_many_chunks_causes_failovers`, an intermittent expected failure.

## After K991's fix

No node is marked slow in the simulator's backlog any more, so `FullLogsCauseNoFailover` and the check of `failover_count` are restored, and pass. They had been removed when they failed.

Four runs of the reproduction, at load averages of 50 to 100 on 32 cores, had 0, 0, 1 and 5 failovers. The logs of the first three have no slow node. The one failover followed a handover for "a client got no answer",
whose recovery made no progress for 1 s. Why the client got no answer is untraced, and the simulator does not show it, so that test stays intermittent.
