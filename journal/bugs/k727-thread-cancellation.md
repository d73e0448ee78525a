# K727: `pthread_cancel` inside a call aborted the process, corrupted its memory or closed its files

**Found by** independent tests of the file library and of the block API (model-run).

**Cause.** `eventfd_write`, `ppoll` and `close` are cancellation points. The unwinding reached a `noexcept` function, left a callback that referred to the
caller's stack, or destroyed the last channel of a session.

**Fix.** Every entry point of both libraries disables cancellation until it returns, as do their `fork` handlers. `libpfsd` promises the behavior of POSIX,
so its calls on paths and open files first act on a pending cancellation. A loop of `pfsd_pwrite` alone can then still be cancelled.

| Rejected | Why |
| --- | --- |
| Make each wait safe to unwind | A request refers to the caller's buffer until it completes, so the unwinding would have to wait anyway |
| Act on a pending cancellation in `libcleat` too | Destructors of the C++ wrapper call it |

**Cost.** Two calls of `pthread_setcancelstate` for each call, which were not timed. A thread that waits in `cleat_poll` without a timeout cannot be cancelled until a completion arrives.

**Tests.** `test_cancelled_block_call_does_not_abort_process`, `test_cancelled_write_keeps_files_open`, `test_cancelled_close_does_not_abort_process`.
