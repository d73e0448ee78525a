# K902: a second `mount -a` failed for some entries

**Found by** an independent test of the mount's fixes (model-run). K733's fix was incomplete.

**Symptom.** A second `mount -a` failed for a reader's entry with `volume=NAME`, and for one whose volume has the name of a file in the working directory.

**Cause.** mount(8) skips an entry only if its source equals the mount's. The helper made up for that only for writers on a loop device.

**Fix.** If its parent process has `-a` or `--all`, the helper also succeeds when the directory has a live mount whose source is the volume.

**Rejected.** Succeeding for every caller: the mount table does not show a mount's role, so `mount -t cleat` for a writer would succeed on a reader.

**Cost.** None.

**Tests.** `test_repeated_mount_all_skips_entry_with_volume_option`, `test_repeated_mount_all_skips_entry_named_like_its_directory` and `test_writer_is_refused_on_mounted_reader`.
