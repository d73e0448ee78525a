# K110: an application that used OpenSSL crashed at exit

**Found by** an independent test of the connectors (model-run).

**Symptom.** A program that had created an `SSL_CTX` before `cleat_connect` died of `SIGSEGV` or `SIGABRT` in about 40 of 100 exits, and a write in its `atexit` handler was never stored.

**Cause.** `cleat_connect` asked OpenSSL not to clean up at exit, which only the first initialization in a process can do. The cleanup then ran beside a handshake.

**Fix.** The library makes that call when it is loaded. That is too late only if a program has used OpenSSL before it calls `dlopen`. OpenSSL cannot unregister its handler, so the manual at first told such a program to disconnect.
But that is any Python program that imports `ssl`, and 29 of 60 exits crashed. `OPENSSL_atexit` now stops the handshake thread just before the cleanup.
Established connections need no OpenSSL state, and keep working.

**Cost.** OpenSSL is initialized before `main`, so a program can no longer replace its allocator with `CRYPTO_set_mem_functions`.

**Test.** `test_exit_crashes_application_that_uses_openssl` and `test_exit_crashes_application_that_loads_library_late` fail without the fix.

**Regression.** After OpenSSL's cleanup, `cleat_close` completed no outstanding request. It now cancels them, and only keeps the threads (`test_close_at_exit_completes_no_request`).
