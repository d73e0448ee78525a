# K156: A full stderr pipe prevented an exit with an error

**Found by** an independent test (model-run) of the fix for [K84](k84-blocked-log-pipe.md).

**Symptom.** A fenced mount did not exit on `SIGTERM`.

**Cause.** The program prints its final error through stdio, which bypasses the log's queue.

**Fix.** The final error of every command goes through the queue, which now stays in use until the exit.

**Cost.** With a blocked stderr, the exit takes 1 s more, and the message is lost.

**Test.** `test_blocked_stderr_prevents_error_exit`.
