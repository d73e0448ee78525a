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

**Not fixed.** The process still aborts if other threads of the application take the whole reserve as it is released, or take its last memory during a TLS handshake.

**Cost.** 64 MiB of address space, which count towards `RLIMIT_AS` and `RLIMIT_DATA`, and a process-wide new-handler.

**Tests.** `test_allocation_failure_aborts_application` and `test_small_writes_abort_under_memory_limit` fail without the fix.
