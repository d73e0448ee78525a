# K726: `SIGTERM` to `cleat files` aborted the application

**Found by** an independent test of the file library (model-run), in 13 to 15 of 15 terminations beside a full file queue.

**Cause.** A stopping daemon shuts each socket down for reading, and finishes the requests that have started. The process's next notification got `EPIPE`,
so it took the daemon for dead, failed its outstanding requests and freed their slots. The daemon's replies then violated an invariant.

**Fix.** `EPIPE` ends nothing: the process waits until the daemon closes the socket, and so gets those replies. Once a channel has given up its
requests for any reason, it ignores its ring.

**The same mistake elsewhere.** A blocking call could have taken such a late reply for that of its own request, which the second rule ends. A slot also
counted as used while its data was still being copied, so another thread could have completed it and freed the buffer. It now counts from its sending.
Both were found by reading, and have no test of their own.

**Cost.** None.

**Test.** `test_queue_user_survives_termination_of_daemon`.
