# K1231: `credentials revoke --id` silently left the ID out of etcd's list (fixed)

**Found by** an independent test of the operator's tools (model-run). It was a regression of [K1085](k1085-concurrent-revocations.md).

**How it showed.** After root had run one revocation, those of the directory's owner exited with 0, and left `etcd-revoked.crl` unchanged.

**Cause.** The first command created the lock file, with its own owner and mode 0600. And `revoke --id` dropped every error of the list's update, since it may run without the directory.

**Fix.** The lock file is writable by every user who can enter the directory. `revoke --id` fails if it finds the directory and cannot update the list, and says so if it finds none.
The same mistake elsewhere: `rotate` of an etcd member replaced the credential before it rewrote the list, so a failure there lost the previous ID. It now rewrites the list first.

**Tests.** `test_revocation_files_admit_other_users` and `test_unwritable_etcd_list_is_reported`. Both fail without the fix.

**Failed attempt (K1304).** The first fix locked the directory itself. An independent test of the fixes (model-run) found that this fails on a guarded Cleat mount, which refuses locks on directories.

**K1305.** The same test found that a list which root had written was unreadable for the owner, so that `rotate` of an etcd member failed. The list is now readable by every user who can enter the directory.

**Cost.** `revoke --id` beside a read-only credential directory now exits with an error, after it has revoked the ID in the cluster.
