# K736: A restart of `cleat files` at once after `SIGKILL` was sometimes refused

**Found by** an independent test of the file library (model-run), in 4 of 240 restarts.

**Cause (inferred).** The kernel cancels a dead process's io_uring requests asynchronously, and its poll keeps the listening socket open until then.
The new daemon's probe connected, so it reported that the socket was in use. `cleat nbd` has the same probe.

**Fix.** The probe is repeated for 2 s.

**Cost.** The refusal of a socket that is really in use takes 2 s.

**Tests.** `test_daemon_starts_at_once_after_kill`, and `test_start_waits_for_socket_of_ended_process`, which holds the socket itself.
