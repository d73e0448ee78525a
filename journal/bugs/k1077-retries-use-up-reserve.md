# K1077: repeated changes of names used up the reserve of full disks

**Found by** an independent test of the clients (model-run).

**Symptom.** On a full cluster with logs of 16 MiB, programs created a temporary file, failed to write it, and deleted it. After about 124,000 attempts, they and every `rm` hung.

**Cause.** A regression of K732's fix. Only writes of data failed on a full cluster. Every other change went to the journal, which may use the disks' reserve. Without dumps, the journal no longer reused its regions, and grew into unwritten blocks.

**Fix.** Once a write has lacked space, the writer counts its journal's growth. From 128 KiB on, a change that frees nothing first asks whether the journal's chunk is still full, and then fails with `ENOSPC`.
Deletions, renames over another name, truncations, hole punches and additions to the owner's permissions are never refused. The mount and the file daemon share that check.

**Rejected.** Dumps on a full cluster would bound each journal only at 8 MiB plus four times its metadata, and thousands of volumes share the reserves.

**Cost.** While the journal's chunk is full, creations, renames, other changes of attributes and overwrites in other chunks fail after about 400 changes. Each failure costs one request.

**Left.** By reading: each new writer has its own 128 KiB, and up to 2 MiB that it accepts before a write has lacked space. Each hole punch with an `fsync` still adds an entry of about 110 bytes, even if it frees nothing.

**Tests.** `FullClusterTest` and `test_temporary_files_block_deletions`.
