# K70: `fusermount3 -u` returned before anything was synced

**Found by** an independent test of the mount (model-run).

**Symptom.** With `--ignore-syncfs`, the unmount succeeded at once. The next mount fenced the old process while it was syncing, and files were short or missing.

**Cause.** An unmount waits only for `FUSE_DESTROY`, which the kernel sends only to a mount with a block device. That option attached none.

**Fix.** The mount always tries to attach its device. That alone does not help users without root, for whom the option exists. Without a device, only writes to open files are
written behind: `close` and every other change wait until they are durable. An unmount needs all files closed, so nothing is left to sync. An asynchronous write that
completes after its file's last `close` is the exception.

**Cost.** Without a device, creating, renaming, deleting and closing take as long as in [write-through mode](../filesystem-syncfs.md). Writes to a database's open files do not change.
With a device, `sync` now waits for the mount, as it does without the option.

**A failed test.** With a device, the new test failed once on a shared machine, and passed five times in a mount namespace of its own. Other programs were creating namespaces,
each with a copy of the mount. An unmount then removes only one copy, and the kernel tells the mount nothing. The file system is still in use, and its process keeps running, which the manual now says.

**Tests.** `test_unmount_syncs_without_a_device` fails without the fix. The original reproduction, which has its own namespace, covers a mount with a device.
