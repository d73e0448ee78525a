# K723: The file API reported an end of file that never existed, or that a dead process then moved

**Found by** an independent test of the file library (model-run). A process that followed a log with reads of 4 MiB got short reads that ended at a
multiple of 1 MiB, within a record. And after a writer's death, a read returned no bytes, and the next one 8 KiB.

**Causes.** The daemon splits a read into independent parts of 1 MiB. An empty part shows only that the file ended somewhere before it, but the daemon
took its start for the end. Separately, a read waited only for the pending changes that overlap it, although its length depends on every write beyond it.

**Fix.** An empty part after a full one counts only if the file's size is then exactly its start. Otherwise the read is repeated. Each repetition needs the
size to cross a part's boundary, so appends cause at most 32. A read that passes the present size also waits for the earlier changes after its range.

| Rejected | Why |
| --- | --- |
| One size for all parts | A reader would refresh its journal before each large read too, and a truncation still empties a part |

**Cost.** A read at the end of a file waits for the daemon to accept the earlier extending writes, not for their durability. It was not timed.

**Tests.** `test_short_read_ends_at_end_of_file`, `test_end_of_file_is_final_after_death_of_writer`.
