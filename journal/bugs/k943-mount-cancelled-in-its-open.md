# K943: a mount that was stopped during its writer's open still fenced

**Found by** an independent test of the clients (model-run). K669's fix covered only the first of a mount's two opens.

**How it showed.** A host lost its link to the controllers after `mount -t cleat` had read the superblock. The command was terminated, and another host became the writer.
When the link returned, the first host's process opened the volume, fenced that writer, and exited. A stall of etcd for 2 s did the same to a running writer.

**Cause.** The mount blocks `SIGTERM` before the writer's open, and looked at the stop request only after `Mount::Open` had returned. Ctrl-C and `systemctl stop` took the same path.

**Fix.** `FuseSession::ServeVolume` cancels the open within 5 ms of a stop request, and exits with an error. `cleat nbd` and `cleat files` block signals only after their open.

**Cost.** None. A stop that arrives after the open has begun to fence still leaves the earlier writer fenced, as a kill would.

**Test.** `test_mount_cancelled_in_open_fences_no_later_writer` failed 2 of 2 runs without the fix, and passed 10 of 10 with it.
