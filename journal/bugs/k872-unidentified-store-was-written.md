# K872: a store with a damaged identity file was written before it was judged

**Found by** an independent test of the fix of [K652](k652-stale-copy-with-damaged-identity.md) (model-run). That fix caused it.

**How it showed.** The node logged that it kept the directory, but its log file had changed. No loss was seen.

**Cause.** The node opened the store to learn the log's position. A recovery starts a new generation, drops torn batches and removes unnamed files.

**Fix.** The store opens on the overlay that `cleat inspect` uses, which keeps every change in memory. The overlay can now read from a `Disk`, so the simulator runs the same code.

**Cost.** None.

**Tests.** `test_store_with_damaged_identity_is_modified`, with real processes.
