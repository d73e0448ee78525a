# K941: on Linux 6.1, killing a reader during a reload left its callers waiting

**Found by** an independent test of the clients (model-run), in a guest. A regression of K721's fix.

**Symptom.** 20 s after `SIGKILL` to the mount, an `lseek` and the mount's child still waited for their replies.

**Cause.** The child of a reload closes its descriptors, but inherited the mapping of the event loop's ring. That kept the ring, whose poll holds `/dev/fuse`, so the kernel did not abort the connection. From Linux 6.10 on, the ring is in ordinary memory.

**Fix.** `InitializeRing` excludes the mapping from every child, of a mount and of a program with `libcleat`.

**Test.** `test_kill_of_reader_ends_waiting_calls_in_guest`.
