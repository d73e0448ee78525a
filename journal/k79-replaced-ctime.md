# K79: a rename left the change time of the replaced file (partly fixed)

**Found by** an independent test of the mount (model-run).

**Symptom.** A file that lost one of two names to a rename kept its change time.

**Cause.** `Writer::Rename` did not touch that inode.

**Fix.** It does.

**Open.** A punched hole stays allocated to its file. Freeing it needs a new record type.

**Cost.** 72 bytes of journal.

**Tests.** `test_rename_keeps_replaced_ctime`. `test_punched_hole_frees_no_space` is expected to fail.
