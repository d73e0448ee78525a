# K871: a restore did not wait for a listed node that the backup declared lost

**Found by** an independent test of the fix of [K640](k640-planned-removal-counts-as-loss.md) (model-run). That fix caused it.

**How it showed.** Two nodes were removed while they were down, and the metadata was backed up. They joined again and acknowledged a write. The restore listed them,
but did not wait for them, and the chunk served the old page.

**Cause.** `MakeAwaitedNode` put a removed node back in service with a copy of its record, which kept `is_declared_lost`.

**Fix.** It clears the field. That covers the listed nodes, and those that a summary shows to have rejoined. The other ways back into service, a registration and a cancelled removal, already cleared it.

**Cost.** None.

**Tests.** `NodeListRestoreTest.ListedNodeThatTheBackupDeclaresLostIsAwaited`, and `test_restore_ignores_listed_nodes_once_declared_lost` with real processes.
