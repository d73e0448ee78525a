# K1070 and K1131: after a promotion, `fchmod` was checked against an earlier owner

**Found by** an independent test of the clients (model-run). K1131 was found while fixing it.

**Symptom.** A reader had a descriptor of a directory, or an `O_PATH` descriptor of a file. The writer gave that inode to root, and the reader was promoted. The former owner's `fchmod` then succeeded, and in the opposite case the new owner's failed.

**Cause.** `fchmod`, `fchown` and `futimens` check the kernel's copy of the owner, and send no request first. A promotion reloaded only the regular files that were open.

**Fix.** Until the kernel has had new attributes of any other inode, the mount itself refuses a change of them by anyone but root and the present owner. Every call that another user may make, such as `truncate`, asks for the attributes first.
The child that looks up lost names after a promotion also looks up those whose permissions have changed, which serves the new owner.

| Rejected, not built | Why |
| --- | --- |
| A reload of each such inode before the promotion ends | After `chown -R`, that is one process for every inode in the kernel's cache |
| Admitting a caller with `CAP_FOWNER` | `/proc` shows it for anyone in a user namespace of their own |

**Cost.** `cleat promote` also waits for one lookup of each such name, for at most 30 s. The mount accepts changes meanwhile.

**K1131.** The child knew only the names that the kernel had, so the new owner of a renamed inode got `EPERM`. It now looks up a present name, which costs one pass over all directory entries if any permissions have changed.
A user other than root with `CAP_FOWNER` got `EPERM` for every inode. The mount now refuses only where the kernel's copy of the owner may be outdated, until that lookup.

**Left.** The child needs the mount point and search permission, and an inode that still has a name. The kernel's check sends no request, so nothing else can correct its copy.

**Tests.** `test_former_owner_changes_mode_after_promotion`, `test_capable_user_changes_mode_after_promotion` and `test_new_owner_changes_mode_after_promotion`, whose variant `moved-mount-point` is an expected failure.
The second, and the variant `renamed`, fail without K1131's fix.
