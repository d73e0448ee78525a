# K1345 and K1346: `..` of a moved directory led to its earlier parent

**Found by** an independent test of the clients (model-run).

**Symptom.** A reader had `old/work` open, and the writer moved it to `new/work`. Two processes repeated creations in `old`. After a promotion (K1345), or after a failed use of the new path (K1346),
`../owner` through that descriptor opened `old/owner`, even once the mount was idle. K1345 was a regression of K1131's fix, and 0.3.0 gives `ESTALE` there.

**Cause.** A lookup moves a directory only if the kernel gets the earlier parent's lock and the rename mutex without waiting. Otherwise it fails with `ESTALE`, and sends no request about that. The mount took its own reply for proof of the move.

**Fix.** The lookup of a child process is the proof. If that fails with `ESTALE`, or is blocked, the directory gives `ESTALE`, and its next use tries again.
A reader no longer falls back to the caller's lookup in that case. A promoted mount keeps its record of such a directory until a child has confirmed the move.

**Cost.** After a promotion, one child process for each moved directory, and one for each use while its earlier parent stays locked. Concurrent uses [share one](k1445-child-for-each-call.md).

**Left (K1346).** A mount that cannot reach its mount point has no such child, and trusts the caller's lookup. These were not built:

| Rule | Obstacle |
| --- | --- |
| Never trusting it | The directory would give `ESTALE` by its new path too, for as long as any process uses it |
| Trusting only a thread's first lookup, since the kernel repeats a failed one | A first attempt can fail earlier in the path, so that the only lookup is the last |
| Asking with `FUSE_NOTIFY_INVAL_ENTRY` whether the kernel has the name | It [can hang a killed mount](k735-unfreed-files.md) |

**Test.** The variants `promotion` and `reader` of `test_moved_directory_keeps_earlier_parent` fail without the fix. `moved-mount-point` is an expected failure, and intermittent because it needs the race.
