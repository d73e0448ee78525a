# K156: A full stderr pipe prevented an exit with an error

**Found by** an independent test (model-run) of the fix for [K84](k84-blocked-log-pipe.md).

**Symptom.** A fenced mount did not exit on `SIGTERM`.

**Cause.** The program prints its final error through stdio, which bypasses the log's queue.

**State.** Open, and no fix was tried.

**Test.** `test_blocked_stderr_prevents_error_exit`, an expected failure.
