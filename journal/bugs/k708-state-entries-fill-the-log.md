# K708: state entries fill a small log

**Found by** three independent tests, of snapshots, of clones and of the store (model-run).

**Symptom.** With logs of 1 to 8 MiB, layer lists, chains of clones or page bitmaps left no room for a write of another volume. The status was healthy.

**Cause.** Admission counted each replica as 512 bytes. The measured size refused nothing.

**Fix.** The reported replica limit is the present count plus what the remaining budget holds. A clone is refused by the size of its own entry.
Entries also grow with writes, which must not be refused. So records may use as much of the catch-up reserve as the entries exceed their budget by, up to a sixteenth of the log. Snapshots are refused beyond half of that.

| Option | Result |
| --- | --- |
| Budget a whole bitmap for each replica | Built later, and dropped. A log of 1 MiB then admits 178 replicas, and the largest record is refused only beside 271 whole bitmaps. But 400 are documented, stores that have more would stay exposed, and layers and generations are not covered |
| Encode bitmaps as runs, or move layer lists to a file | Not built: both change the log's format, and 0.3.0 would take such entries for damage and erase the disk |

**Remains.** Replicas that were admitted while empty can together outgrow the reserve too. Large writes then wait until snapshots or volumes are deleted. The status then names the node.
By calculation, 84,000 whole bitmaps take under a sixth of the default log's budget.

**Cost.** While the entries exceed their budget, catch-up has up to half of its reserve less.

**Tests.** `GrownStateTest`, whose disabled case shows the remainder. `test_layer_lists_fill_log`, which now takes snapshots until one is refused (the 25th to 27th in 13 runs; it requires 20), `test_scattered_writes_fill_log_with_bitmaps`, `test_clones_within_limits_leave_log_space_for_writes`.
