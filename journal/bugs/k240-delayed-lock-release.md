# K240: a deep AIO queue delayed the release of a lock

**Found by** an independent test of the mount (model-run).

**Symptom.** Beside 512 AIO writes, `flock` gave `EAGAIN` after the holder's `close` in 1,225 of 1,405 attempts.

**Cause.** Since [K198](k198-io-uring-short-read.md), AIO filled the kernel's 256 slots for background requests. `FUSE_RELEASE` waited for one, and the lock request passed it.

**Fix.** The mount asks for 65,535 slots, the protocol's maximum, so requests arrive in order. Without root, the kernel's `max_user_bgreq` caps that.

AIO could then reach the mount's limit of 1,024 active requests, with writes that wait for a page whose fill the mount has yet to receive. So the limit is now 1 GiB of buffers, of at least 128 KiB each, and a write
frees its share once it is applied.

**Cost.** At that limit, other calls wait behind the AIO.

**Superseded** by the [strict mount](../filesystem-strict-mount.md). This was open in 0.2.0:
A mount without root can still reach the kernel's limit. With 256 slots, `flock` gave `EAGAIN` in 1,264 of 1,616 attempts. `FUSE_FLUSH` does not say whether a close is the last, so releasing the lock there
would give it to two holders. Making the lock request wait for a slot would block `LOCK_NB` for a whole outage.

**Tests.** `test_full_background_queue_keeps_closed_lock` was expected to fail in 0.2.0. The fix has `test_deep_aio_queue_keeps_closed_lock`. `test_deep_aio_queue_starves_page_faults` guards the limit, and also passes with 256 slots.

**Superseded** by [the strict mount](../filesystem-strict-mount.md), which has the present fix, its cost and what remains.
