# K75: one operation sent a discard for every extent

**Found by** an independent test of the mount (model-run).

**Symptom.** A punch over 20,000 extents on a full cluster made the mount spin. A `fallocate` of 48,000 fragments stalled all
commits for 40 s.

**Cause.** All discards were sent at once, and each scanned the incomplete requests. Above 16,384 requests the client queued the
journal's write, and failed it for good at the next report of a full disk. The mount retried that result without suspending.

**Fix.** The write queue sends 64 discards at a time. A write first sends the deferred discards that it overlaps, which keeps the
order that matters. Only the file that has deferred discards waits for them. Splitting the operation instead would have made
`fallocate` non-atomic.

The client also keeps the queued writes of a caller that has disabled cancellation (`QueuedWriteIsKeptIfCancellationIsDisabled`).

**Cost.** A write scans the deferred discards while there are any. Syncing an append still waits for the discards of an earlier
`fallocate`.

**Tests.** `LargePunchSendsFewDiscardsAndDelaysNoOtherFile`, `test_full_cluster_punch_spins_mount` and
`test_fallocate_stalls_mount`. `WriteFollowsDeferredDiscardThatItOverlaps` checks the order.
