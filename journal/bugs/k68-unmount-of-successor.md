# K68: a stopped mount unmounted its successor

**Found by** an independent test of the mount (model-run).

**Symptom.** After `fusermount3 -uz` and a new mount on the same directory, `SIGTERM` to the old process removed the new mount. Later commits went to the local directory.

**Cause.** libfuse unmounts by path whenever its own connection is still open.

**Fix.** The mount records its device number, and unmounts only if the directory still has it. The number cannot be reused while the connection is open. The path is
resolved once, so a link that changes later does not matter. A successor that is mounted between the check and the unmount is not excluded: Linux unmounts only by path.

**Cost.** None.

**Test.** `test_stopped_mount_leaves_its_successor_mounted` fails without the fix.
