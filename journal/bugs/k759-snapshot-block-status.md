# K759: A snapshot's block status had units of 4 KiB, so copying it was 40 times as slow

**Found by** an independent test of the block API (model-run). `qemu-img convert` took 25 s for a sparse snapshot, and 0.6 s for its volume.

**Cause.** The client listed up to 8,192 runs of the snapshot for each request, and returned only the first.

**Fix.** It widens the listed data to units of 2 MiB, as the manual says, and joins the adjacent ones.

**Cost.** A copy reads the zeros within those units, as it does for a volume.

**Tests.** `test_sparse_snapshot_converts_as_fast_as_volume`, and `test_snapshot_has_block_status_of_its_volume`, which does not depend on time.
