# K1024 and K1025: a mount that had been stopped still fenced a later writer

**Found by** an independent test of K943's fix (model-run).

**Symptom.** A host without a link to the controllers was given up, and another became the writer. When the link returned, the first host's open fenced it.

**Cause.** A waiting promotion ended only with its caller, and not with `SIGTERM` to the mount (K1024). A waiting first open ended with a signal, but not with `fusermount3 -u` (K1025).

**Fix.** A promotion is also abandoned once the mount stops. The wait for the first open polls the FUSE connection.

**Tests.** `test_stopped_mount_promotes_no_more` and `test_unmounted_mount_fences_no_later_writer`.
