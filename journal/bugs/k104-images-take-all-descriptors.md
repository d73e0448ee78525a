# K104: image files took every descriptor

**Found by** an independent test of resource limits (model-run).

**How it showed.** With a limit of 256 descriptors and 3,072 chunks, new clients timed out, also after the load had stopped.

**Cause.** The cache of open images held 512, whatever the limit. It also shrank only at an insertion, which needs a successful open.

**Fix.** The caches of a process get an eighth of the limit. A cache returns to its size each second, and closes all unused files after a failed open.

With a limit of 128 and 55 ms disks, 64 concurrent checkpoints still took the rest: 300 chunks had 216 failovers in 40 s. Checkpoints now get a quarter of the limit, and the same run had none.

**Cost.** Below 4,096 descriptors for each disk, images are opened more often. Below 256, fewer checkpoints run at once.

**Tests.** `test_descriptors_exhausted` and `DescriptorLimitTest`.
