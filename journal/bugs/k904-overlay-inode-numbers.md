# K904: reads through an overlay with `xino=on` failed on a reader

**Found by** an independent test of the mount's fixes (model-run). A regression of K720's fix.

**Symptom.** On Linux 6.12, reading a file through an overlay whose lower layer is a read-only mount gave `EINVAL`. `xino=off` worked.

**Cause.** The mount takes a request for io_uring's if the descriptor in the caller's system call has another inode number. With `xino=on`, an overlay adds the layer's index in that number's highest bits.

**Fix.** The comparison ignores the highest 16 bits.

**Cost.** None measured. A descriptor of another file system with the same low 48 bits also explains a request, as one with the same number did before.

**Tests.** `test_overlay_on_reader_is_readable`.
