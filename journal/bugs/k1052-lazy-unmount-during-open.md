# K1052: a lazily unmounted mount still fences a later writer (open)

**Found by** an independent test of the fix of [K1025](k1024-stopped-mount-fences.md) (model-run).

**How it shows.** A host loses its link to the controllers between a mount's two opens, `ls` waits on the mount point, and `fusermount3 -uz` detaches it. When the link returns, the open fences the next writer.

**Cause, by reading.** The waiting call keeps the FUSE connection alive, so `HasConnectionEnded` stays false.

**No fix was attempted.** The open could also end once the mount has left `/proc/self/mountinfo`.

**Test.** `test_detached_mount_fences_no_later_writer`, as an expected failure.
