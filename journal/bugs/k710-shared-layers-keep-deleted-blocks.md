# K710: a regularly refreshed clone keeps every deleted snapshot's blocks

**Found by** an independent test of backups and clones (model-run).

**Symptom.** Each round cloned a new snapshot, and then deleted the previous clone and snapshot. After 16 rounds, 16 MiB of data took 256 MiB on each disk.

**Cause.** A clone lists all lower layers, so they stayed shared, and shared layers are not merged.

**Fix.** `SharedLayerReclaimer` punches out the blocks of a shared layer that every sharer has deleted and hides with a frozen layer. It holds the layer locks of all sharers, since the last one left
would merge new blocks into the same slots. No state entry changes.

**Limit.** The layers and their table pages stay until no clone shares them, so the limit of 1,024 layers still ends such a series. Blocks that only a sharer's head hides stay too.

**Cost.** A pass in the background after layers have changed. It reads the tables of a shared layer and of its viewers once for each deletion that can free more. It first [blocked their clones](k931-k932-shared-layer-reclaimer.md).

**Tests.** `SharedLayerTest.BlocksThatNoSharerReachesAreFreed`, `test_refreshed_clone_frees_unused_blocks`.
