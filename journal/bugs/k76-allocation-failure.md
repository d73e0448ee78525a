# K76: a failed allocation aborted the application

**Found by** an independent test of the C API (model-run).

**Symptom.** Under an address space limit, a write of 32 MiB ended the process with `SIGABRT`.

**Cause.** Nothing caught `std::bad_alloc`.

**Fix.** Every allocation whose size depends on a payload is caught: a write's copy, a received frame, and the result of a read across chunks. So are those of `cleat_connect`. A submission returns its
reservations. A frame that cannot be allocated closes its connection, and its request is repeated.

Many small writes still aborted the process. Coroutine frames, timers and callbacks are allocated in every step of a request, and unwinding one would
leave a write neither sent nor failed. The library therefore keeps 64 MiB of untouched mappings, which a new-handler releases to its threads and calls, but not to payloads.
Until they can be mapped again, a volume accepts 64 requests at a time.

**Failed attempt.** The first reserve changed nothing: the free lists called `malloc`, which has no handler. The first limit missed
writes that had timed out (`test_timed_out_writes_exhaust_memory_reserve`).

**Beyond the reserve.** Other threads can take the reserve as it is released. A failed allocation is now repeated for 10 s, and so are OpenSSL's in a handshake or a
key update, which had aborted at once.

An unmapped block is of no use if the limit is below the process's size, or if another process takes it. So the reserve ends with 4 MiB of `malloc` blocks, which stay in the heap
when they are freed (`test_exhausted_reserve_aborts_application[lasting]`, which aborted before). glibc lets a thread fall back only to the main thread's arena, so they may be
out of reach if another thread connected first.

**Not fixed.** Any reserve is finite. If the application takes all that is freed, the process aborts after those 10 s (`test_exhausted_reserve_aborts_application[competing]`). Waiting forever would hang an application that frees
memory only after its call returns, since timeouts run on the waiting thread. A private heap would need private copies of libstdc++, Protocol Buffers and OpenSSL,
which allocate and free the library's objects.

**Cost.** 68 MiB of address space, which count towards `RLIMIT_AS` and `RLIMIT_DATA`, and a process-wide new-handler.

**Tests.** `test_allocation_failure_aborts_application` and `test_small_writes_abort_under_memory_limit` fail without the fix.

## No abort, and K980

The limit of 10 s is removed: an allocation waits until memory is freed, so `test_exhausted_reserve_aborts_application[competing]` passes. This reverses the choice above, because the abort also ended processes whose shortage would have passed.

**Cost, open as K980** (`test_exhausted_reserve_exceeds_timeout`). Calls then exceed their timeouts, without a bound. An application that frees memory only after its call returns hangs, where it used to abort.
Returning an error needs memory on the thread that waits for it.
