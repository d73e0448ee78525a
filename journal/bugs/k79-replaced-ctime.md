# K79: sparse files kept their space, and a rename left a change time

**Found by** an independent test of the mount (model-run).

**Symptom.** 862 scattered writes of 4 KiB filled 10 GiB, and punching them freed nothing. A file that lost one of two names to a rename kept its
change time.

**Cause.** The allocation unit depended only on the offset. `PunchHole` discarded extents and left them mapped. `Writer::Rename` did not touch the
replaced inode.

**Fix.** The unit follows the mapped bytes just before the write. It is at least 2^-19 of the volume, or a large file that is filled in random order
would exhaust the metadata. A punch unmaps the file's tail and maps the later extents again, in one transaction. The rename touches the inode.

A record for a range would be smaller, but mounts of earlier releases could not read it. So [a series of holes](k193-series-of-holes.md) is unmapped together.

**Cost.** 40 bytes of journal for each extent after a hole. A read that overlaps a punch of its file in time is repeated.

**Tests.** `test_punched_hole_frees_no_space`, `test_rename_keeps_replaced_ctime`, and `PunchFreesWholeUnitsAndKeepsOtherBytes` and
`OnlyDenseFileAllocatesAhead` in `FileSystemTest`.
