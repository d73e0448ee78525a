# K301: an unmount beside another mount namespace lost closed files

**Found by** an independent test of the mount (model-run). It is the case that [K70](k70-unmount-before-sync.md) left to the manual.

**Symptom.** `fusermount3 -u` succeeded at once, the next mount fenced the old one, and 0 of 12 closed files were intact.

**Cause.** Any new mount namespace has a copy of the mount. The kernel then tells the mount nothing of an unmount.

**Fix.** An unmount needs every file to be closed, so `close` and every change other than a write now wait until they are durable.

| Option | Result |
| --- | --- |
| Write through, and delete the loop device | Rejected: appends are [20 times slower](../filesystem-syncfs.md). `syncfs` must reach the writes to files that stay open, and so still needs the device |
| Each `close` of a writable descriptor waits for the file's writes | A test hung: a child process closed an inherited descriptor during an outage, and its parent waited for it |
| `close` waits if its own process has written | Chosen |

**Cost.** Creating small files takes about twice as long, and deleting them four times ([the runs](../filesystem-strict-mount.md#cost)). During an outage, a killed process with unsynced writes cannot exit.
Letting it would lose them at the next unmount (K883, `test_killed_process_exits_during_outage`): the mount gets the same requests whether or not an unmount follows, and its successor then fences it.

**Tests.** `test_unmount_returns_before_sync[mount-namespace]` and `test_closed_files_and_names_need_no_unmount`.
