# K290: an image from before a wipe was served

**Found by** an independent test of failovers (model-run).

**Symptom.** A node was wiped and rebuilt, and its earlier image file was then copied back. Reads returned overwritten data.

**Cause.** An image ID was the log's generation and a counter, and a format restarts both. The old file had the same name and ID, and table pages of the expected generations.

**Fix.** In each generation, the counter starts at 31 bits of a hash of the first new replica's ID.

**Cost.** None. Existing images keep their IDs.

**Test.** `CorruptionTest.ImageFromBeforeAWipeIsNotServed`.

**Also tried.** Another member's outdated image, copied over a stopped member's, was detected and repaired (one run). Images that were created before the fix can still share an ID: see K292.
