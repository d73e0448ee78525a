# K304: a lack of descriptors was reported as a full disk

**Symptom.** While the chunkservers could open no file, NBD writes failed with `ENOSPC` on disks with 121 GiB free.

**Cause.** Every failed checkpoint counted as a lack of space, unless a read had failed. Once the log was full, that became the client's error.

**Fix.** The error needs both a checkpoint that failed with `no space` and a disk that is low on space. The first alone is not enough:
a lack of inodes, a quota and `RLIMIT_FSIZE` give that code too. A failed `statfs` no longer counts as a full disk either.
In all these cases writes wait, and `cleat status` names the resource.

**Test.** `FullLogTest`.
