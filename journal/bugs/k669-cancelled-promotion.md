# K669: a cancelled promotion or mount fenced a later writer

**Found by** three independent tests: of the file library, the mount, and users' reports (model-run).

**How it showed.** A read-only node was cut off, and the process that promoted it was killed. Another node became the writer. When the link returned, the first node fenced it. `timeout 3 mount -t cleat` did the same.

**Cause.** A promotion ran on without a caller, and its first step had no timeout. The mount helper started its daemon in another session, which no signal to `mount` reached.

**Fix.** Until its open has succeeded, `Mount::Promote` runs in its caller's task, checks every 20 ms and before the open that the caller exists, and ends 35 s after its arrival. It then always finishes. Only a client fences, so a late copy of the open does no harm.
The mount's daemon stays in the caller's process group until it is ready. That was not enough for a signal to `mount` alone, so until then it also watches that process.

**Cost.** A promotion that waits 35 s fails, and must be repeated. One that is cancelled during its fences may leave the volume without a writer.

**Tests.** `MountTest.PromotionEndsWithItsCallerOrItsTimeout`, `test_interrupted_promotion_fences_later_writer`, `test_promotion_of_killed_process_fences_no_later_writer`, `test_cancelled_mount_fences_no_later_writer`.
