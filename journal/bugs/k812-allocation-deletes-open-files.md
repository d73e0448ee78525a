# K812: An allocation on a nearly empty volume deleted the readers' open files

**Found by** an independent test of the mount (model-run). A reader's deleted open file gave `ESTALE` with 9.5 GiB free, after a `fallocate` that was larger than the volume,
or that first needed the space of a resize.

**Cause.** After one `ENOSPC`, the writer did everything that can yield space at once, including the deletion of the files that it keeps for readers.

**Fix.** It first tries the refreshed size, its punched holes and the space that is being reclaimed. It deletes those files only after that, and only if the request could then fit.

**Cost.** A request that lacks space scans the inodes once.

**Test.** `test_allocation_on_empty_volume_frees_open_file`.
