# K84: a full stderr pipe stopped a daemon

**Found by** an independent test of operations (model-run).

**Symptom.** With its log collector stalled, a chunkserver stopped at its next log line, which another node's restart caused. Both nodes were then out.

**Cause.** Event loops wrote their log lines themselves.

**Fix.** Daemons, mounts and NBD servers hand their lines to a thread, through a queue of 1 MiB. Beyond that, lines are dropped and counted. The exit waits for the queue for 1 s.

Checking with `poll` before each write needs no thread, but does not help with a log file on a hung disk. spdlog's thread pool joins its thread at the exit. The thread first started before the exit watcher was forked, which ThreadSanitizer refuses.

**Cost.** One thread. The last lines before a kill or an abort can be lost; the message of a violated invariant is written directly.

**Test.** `test_blocked_log_pipe` fails without the fix.
