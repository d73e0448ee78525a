# K721 and K730: refused changes on a reader defeated its reloads

**Found by** an independent test of the mount (model-run).

A reader is mounted `rw`, so that it may open files for writing. The kernel therefore runs its write paths before the mount can refuse.

## K721: frozen sizes and modes

**Symptom.** Beside a program that repeated a refused write, another user read a file after `chmod 600`. After a promotion, that program's append landed at the size from before a truncation.

**Cause.** `fuse_write_update_attr` raises the inode's version even after a failed write, and a truncation, `fallocate` or copy sets `FUSE_I_SIZE_UNSTABLE` while it waits.
Either makes the kernel discard an attribute reply. The mount took its reload as applied once the child had received two.

**Fix.** The child is now a fork that compares the kernel's copy (`AT_STATX_DONT_SYNC`) with its last reply, and repeats up to 256 times. Refused writes wait for it, at most 1 s.
Where no child can run, a refused change voids the reload through a caller. An append whose offset the kernel chose before a promotion gets `EROFS`; [K810](k810-writes-across-promotion.md) replaced that check.

**Rejected.** Only holding the refusals. A held truncation keeps the flag set, and it is set before the mount receives the request.

**Cost.** A fork instead of a spawn for each reload, and one more request. Not measured.

## K730: a deadlock for 60 s

**Symptom.** After a `chmod` on the writer, `link` into the reader's root blocked all calls that needed a reload or a size update.

**Cause.** `linkat` locks the root and then asks for the file's attributes. The reload looked that file up in the root.

**Fix.** It uses a hidden directory that only the mount's user can enter. The mount has the kernel cache it at the start, and again whenever the kernel forgets it.

**Rejected.** Skipping the reload for `link`. By the source, `unlink` deadlocks too, if it waits for a file whose `lseek` waits for a reload.

**Tests.** `test_mount_refused_writes.py`.
