# K813: AIO through passthrough left the kernel's size behind

**Found by** an independent test of the mount (model-run), on Linux 6.12.

**Symptom.** A descriptor with `O_RDWR` and `O_DIRECT` preceded its mount's promotion, and extended a file with Linux AIO. Another descriptor then read the end of the file there,
appended over the page, or truncated it away with a failed write.

**Cause.** `fuse_passthrough_end_write` takes the new size from the backing call's `ki_pos`, which this kernel does not advance for an asynchronous call with `O_DIRECT`. Before 6.12 it set no size at all.

**Fix.** The mount raises the kernel's size itself before it replies to an extending write of the backing file, on every kernel.

**Rejected.** Refusing AIO there, which the manual recommends in place of io_uring.

**Cost.** A thread and two notifications for each such write. Not measured. Descriptors that are opened after the promotion have none.

**Test.** `test_promotion_in_guest.py`.
