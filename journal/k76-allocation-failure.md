# K76: a failed allocation aborted the application

**Found by** an independent test of the C API (model-run).

**Symptom.** Under an address space limit, a write of 32 MiB ended the process with `SIGABRT`.

**Cause.** Nothing caught `std::bad_alloc`.

**Fix.** Every allocation whose size depends on a payload is caught: a write's copy, a received frame, and the result of a read across chunks. So are those of `cleat_connect`. A submission returns its
reservations. A frame that cannot be allocated closes its connection, and its request is repeated.

**Not fixed.** A process that cannot allocate a few hundred bytes on the I/O thread still aborts. Coroutine frames, timers and callbacks are allocated in every step of a request, and
unwinding one would leave a write neither sent nor failed.

**Cost.** None.

**Test.** `test_allocation_failure_aborts_application` fails without the fix.
