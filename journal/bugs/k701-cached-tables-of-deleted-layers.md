# K701: no scrub rereads the table pages of deleted or shared layers

**Found by** an independent test of backups and clones (model-run).

**Symptom.** A table sector of a clone's base layer was damaged on one replica after another. Scrubs passed, and after a restart the clone's read failed as corrupt.

**Cause.** A scan reloaded only the pages of the head or of a live snapshot. A clone's base layers count as deleted, and were read through the cache.

**Fix.** `Image::ReloadTablePages` also evicts the span's pages of the deleted layers directly below. It stops at a live snapshot, which has its own scan: evicting those too
would make each pass of a copy read all earlier layers' tables again.

**Cost.** One more read of 4 KiB for each 2 MiB of such a layer, in a scrub, a copy or a listing of changes.

**Tests.** `LatentDamageTest.*Tables`, `test_scrub_repairs_table_of_shared_layer`.
