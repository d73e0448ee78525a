# K660: `mkfs` without `--force` erased a clone

**Found by** an independent test of the mount (model-run).

**How it showed.** `mkfs` on a clone that no writer had opened exited with 0, and the clone's files were gone.

**Cause.** `mkfs` took writer epoch 0 for "never written". A clone starts with data and with that epoch.

**Fix.** For a volume with writer epoch 0, `mkfs` opens it as a reader and asks every chunk for allocated blocks. It refuses the volume if there is one, or if a chunk does not answer.

**Rejected.** A higher initial epoch, or a flag in the record, would leave the clones of 0.3.0 exposed.

**Cost.** One request for each chunk, before the format.

**Tests.** `test_mkfs_erases_clone_without_force`.
