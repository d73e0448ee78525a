# K1034: a large write crawled to a lossy primary

**Found by** an independent test of [K35](k35-write-barely-advances.md)'s fix (model-run).

**How it showed.** With 20 or 25% of the primary's large packets lost, writes of 2 to 8 MiB waited for over 15 s in 10 of 13 runs, often without a failover.

**Cause.** That fix watched only the links between chunkservers, which are idle until the write has arrived. The client accepted any transfer of 256 KiB in 4 s, and allowed more for each MiB.

**Fix.** 256 KiB that met a TCP timeout are no progress, and the allowance for the size does not apply then. The writer therefore reports the primary after 4 s.

**Failed attempt.** One step without a sampled timeout first counted as progress, and also marked the writer's path as congested. Three of 20 runs then exceeded 15 s. A step now needs 2 s without a timeout, and 20 runs waited for 4.1 to 5.6 s.

**Cost.** A writer whose own link is that lossy causes two handovers of a chunk in 5 minutes, and repeats some transfers.

**Tests.** `CallMonitorTest.TransferWithTimeoutsIsNoSendProgress` and `test_large_write_to_lossy_primary_exceeds_bound`. The former fails if the monitor ignores TCP timeouts. It does not cover the allowance.

**K1051, a cost of this fix,** was found by an independent test of it (model-run). With 15 to 20% loss on the writer's own link, 7 of 7 runs had a handover, against 0 of 5 before, and each restarts the transfer.
The longest write of 2 to 4 MiB took 13 to 27 s, against 11 to 15 s. The fix stays, because a lossy primary left such writes unanswered.
From its one connection, the writer cannot tell which end loses the packets. Only a transfer to another member shows that, and the handover is that transfer. `test_lossy_writer_causes_handover` is the expected failure.
It showed the bug in 10 of 10 runs on a busy machine. Its mark is `intermittent`, because the packet loss is random, and a handover needs repeated TCP timeouts.
