# K1343: a former owner's `fchmod` succeeded if it was repeated across a promotion

**Found by** an independent test of the clients (model-run). It is a race that the fix of K1070 had left.

**Symptom.** `nobody` had a directory open on a reader, the writer gave it to root, and `nobody` repeated `fchmod` while the reader was promoted. Root's directory got mode 777.

**Cause.** The mount trusted the kernel's check once it had *sent* the present owner. A call that the kernel had checked before it applied that reply arrived afterwards.

**Fix.** A reader records each owner that it has told the kernel. After a promotion, it refuses those users, other than root and the present owner, every change that needs ownership, also for open files.
That ends with the first successful change of the inode's attributes: it holds the inode's lock, so no earlier check is then pending. Truncation, the clearing of set-ID bits, and `touch` of a file that its group or others may write still work.

**Cost.** Until then, a former owner other than root gets `EPERM` even with `CAP_FOWNER` or `CAP_CHOWN`, which `/proc` shows for anyone in a user namespace of their own. K1131's row has that.
By reading, a former owner outside the group can still set the times of a group-writable file to the present in that race, or clear a file's set-ID bits ([K1392](k1392-former-owner-remainder.md)).

**Tests.** `test_former_owner_repeats_fchmod_across_promotion` fails without the fix. `test_former_owner_keeps_write_access_after_promotion` checks that the fix refuses no more.
