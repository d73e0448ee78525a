# K900: a reader from fstab with `noexec` or `user` stayed read-only after its promotion

**Found by** an independent test of the mount's fixes (model-run). New with K733's fix, before which the helper refused these options.

**Symptom.** `cleat promote` succeeded, and so fenced the writer, but each write gave `EROFS`.

**Cause.** The helper applies `noexec` with a remount that names only the directory. mount(8) then merges the options of its fstab entry, including `ro`.

**Fix.** The remount has `--options-source disable`.

**Cost.** None.

**Tests.** `test_reader_from_fstab_is_writable_after_promotion`.
