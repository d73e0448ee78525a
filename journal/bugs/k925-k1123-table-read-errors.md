# K925, K1122, K1123: One failed read of a table page damaged a replica

**Found by** the simulator with `--faults clones`: 3 of about 11,500 seeds ended with damage that no fault had caused (K925). Tracing them by reading the code (model-run) gave three causes, and a unit test showed each.
Only the seeds with the first cause were matched to it, by their coverage counts.

An unreadable table page is replaced by a guess, so that a bad sector stops no write. Three callers took the guess for the truth. The damage was unknown until a read or a scrub, and the other members repaired it.

| Bug | Guess | Effect | Fix |
| --- | --- | --- | --- |
| K925 | A merge took the whole 2 MiB for data | It marked never-written holes as hidden, and no later merge cleared them. It stored the other holes as zeros | A merge also moves never-written holes. It fails on such a page, and is retried, unless all of it is hidden |
| K1122 | The same, on a full disk | The step freed the lower layer's blocks that the page inherits | Such a page frees nothing |
| K1123 | A new page inherits every block from the layer below | The deeper layer that had the blocks counted as hidden, and they were freed or skipped | The search follows the inheritance through each layer |

**Cost.** The search for hidden blocks reads the table page of each layer that the viewer inherits from, above the examined one.

**Tests.** In `LayerTest`: `MergeAfterATableReadErrorDamagesNoHole`, `MergeOnFullDiskAfterATableReadErrorFreesNoInheritedBlock`, `BlocksThatAreInheritedAfterATableReadErrorAreNotFreed`.
