# K17, K18: a failed send starved its thread

**Found by** the outside check, as [stalls without an explanation](../outside-check.md#stalls-that-are-not-explained). An independent
test of the transport (model-run) found the cause.

**Symptom.** After one member was killed or cut off under bulk writes, the other two could not start an epoch, a replica never caught
up, or a client stalled. One network thread used a whole core.

**Cause.** After a send error, `Connection::SendBytes` calls `shutdown` and leaves the report to the receive slice. `shutdown` raises
`POLLOUT`, which scheduled the send again. A send within a frame is queued ahead of the other slices of its class, so the receive slice
never ran. Nor did the slices that encode log writes, and the log's latency counted only writes that had reached the disk.

**Wrong guesses.** Two commits that changed how a follower starts an epoch were suspected first. `network_threads = 0` seemed to help in
twelve runs, but only moves the spin to the shard.

**Fix.**

1. A connection does not send again after an error.
2. A send precedes waiting slices only if the socket accepted bytes since it was last scheduled. It is the only caller of `PushFront`.
3. A log write that has waited for 1 s for its turn or its encoding counts as log latency, so the node is reported slow. Shorter waits do
   not count: they are normal under load, and would make a busy disk look slow.

**Cost.** None measured.

**Tests.** `ConnectionTest.FailedSendIsNotRepeatedWhileReceivingIsPaused` in `io_test` and `StalledWriteTest` in `store_test` fail without the fix. Six reproductions on real processes pass with it.
