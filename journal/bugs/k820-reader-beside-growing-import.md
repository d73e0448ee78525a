# K820: During an import that grew the volume, an open reader read the added chunk

**Found by** an independent test of the operator's tools (model-run). The read returned zeros, which neither snapshot had.

**Cause.** A chunk refuses reads once a marker has described the guard (X12). A resize creates chunks that serve at once, and their markers follow.

**Fix.** A reader can address an added chunk only after it has learned the new size from the leader. While a guarded volume needs markers, the leader gives its readers no routes, and so no size.
Readers of its snapshots are not affected.

**Cost.** A reader's request for the size waits for one round of markers.

**Test.** `test_reader_reads_added_chunk_during_import`.
