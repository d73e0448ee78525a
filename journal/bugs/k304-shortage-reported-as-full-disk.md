# K304: a lack of descriptors was reported as a full disk

**Symptom.** While the chunkservers could open no file, NBD writes failed with `ENOSPC` on disks with 121 GiB free.

**Cause.** Every failed checkpoint counted as a lack of space, unless a read had failed. Once the log was full, that became the client's error.

**Fix.** The error needs both a checkpoint that failed with `no space` and a disk that is low on space. The first alone is not enough:
a lack of inodes, a quota and `RLIMIT_FSIZE` give that code too. A failed `statfs` no longer counts as a full disk either.
In all these cases writes wait, and `cleat status` names the resource.

**It explains the failure of `test_descriptors_exhausted`.** Confined to one core of a busy machine, 0.2.0 failed one of five runs, with `ENOSPC`. With the fix, all six runs passed.

**Failure.** The first fix also stopped the periodic start of all waiting checkpoints while one lacks a descriptor. That test then took 221 to 286 s
on one core, against 134 to 154 s with 0.2.0. With that start restored, for any stalled checkpoint, it took 131 s (one run).

**Test.** `FullLogTest`.
