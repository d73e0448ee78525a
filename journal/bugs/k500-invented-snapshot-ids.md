# K500: a writer could invent snapshots

**Found by** the project's own journal ([the cut](../snapshot-cut.md)).

**How it showed.** In the simulator, a client that sent 512 rising snapshot IDs made a chunk keep more than 256 layers.

**Cause.** A write with a higher ID makes the cut itself (X4), and only the controller counted snapshots.

**Fix.** Such a write waits while the chunk's latest ID is neither described nor deleted, which only markers do. So a chunk has at most one cut that the controller has not confirmed.
The rule reads the chunk's table, and so holds across epochs. It only delays an admission.

**Left.** A modified writer can still make its own volume list snapshots that nobody asked for, up to the limit of 256, as it can by creating them.

**Cost.** If a snapshot begins before a chunk has the previous one's description or deletion, that chunk's writes wait for the next round of markers.

**Tests.** `SequencerTest.WriterMakesOneCutAheadOfTheController` and `SnapshotRepairTest.WriterCannotInventSnapshots`.
