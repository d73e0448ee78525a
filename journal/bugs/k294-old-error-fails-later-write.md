# K294: an AIO write got the error of an earlier call

**Found by** an independent test of the fix of [K272](k272-split-append.md) (model-run).

**Symptom.** A `pwrite` failed with `ENOSPC`. Seconds after space was freed, that thread's AIO write of the next range failed too.

**Cause.** The mount remembers a failed append until the kernel truncates the file, which it does only after an asynchronous call.

**Fix.** A call that is known to be synchronous is not remembered.

**Cost.** One read of `/proc` for each failed append.

**Test.** `test_unrelated_write_gets_old_error`.
