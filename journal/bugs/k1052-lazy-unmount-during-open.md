# K1052: a lazily unmounted mount still fenced a later writer

**Found by** an independent test of the fix of [K1025](k1024-stopped-mount-fences.md) (model-run).

**How it shows.** A host loses its link to the controllers between a mount's two opens, `ls` waits on the mount point, and `fusermount3 -uz` detaches it. When the link returns, the open fences the next writer.

**Cause.** The waiting call keeps the FUSE connection alive, so `HasConnectionEnded` stays false.

**Fix.** The open also ends once the mount has left `/proc/self/mountinfo`. The waiting call then gets an error. Comparing the directory's device number instead would also end a mount whose parent was renamed.

**Cost.** A starting mount reads that table twice, and again whenever it changes.

**Test.** `test_detached_mount_fences_no_later_writer`.
