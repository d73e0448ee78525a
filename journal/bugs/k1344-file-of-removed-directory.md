# K1344: a promoted mount kept a deleted file whose directory was removed too

**Found by** an independent test of the clients (model-run).

**Symptom.** A reader had a file of 6 GiB open, and the writer removed it and its directory. After a promotion and the file's close, the space was not free within 60 s.

**Cause.** The kernel kept the file's name below the removed directory, where no lookup of [K735's fix](k735-unfreed-files.md) reaches it. Each lookup of a name counted as a reference.

**Fix.** At a promotion, the lookups of a regular file without a name stop counting. Only its open files keep it, as on a reader. That needs no mount point.

**Cost.** An `O_PATH` descriptor of such a file gives `ESTALE` after the promotion, as it would have on the reader.

**Left.** By reading, a file that still has another name at the promotion, and loses that later, stays until the kernel drops the removed directory's entry. K735's row has that.

**Test.** Both variants of `test_promoted_mount_keeps_file_of_removed_directory` fail without the fix.
