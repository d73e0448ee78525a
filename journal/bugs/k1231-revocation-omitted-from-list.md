# K1231: `credentials revoke --id` silently left the ID out of etcd's list (fixed)

**Found by** an independent test of the operator's tools (model-run). It was a regression of [K1085](k1085-concurrent-revocations.md).

**How it showed.** After root had run one revocation, those of the directory's owner exited with 0, and left `etcd-revoked.crl` unchanged.

**Cause.** The first command created the lock file, with its own owner and mode 0600. And `revoke --id` dropped every error of the list's update, since it may run without the directory.

**Fix.** Root gives the lock file to the directory's owner. `revoke --id` fails if it finds the directory and cannot update the list, and says so if it finds none.
The same mistake elsewhere: `rotate` of an etcd member replaced the credential before it rewrote the list, so a failure there lost the previous ID. It now rewrites the list first.

**Tests.** `test_revocation_by_root_keeps_the_owner` and `test_unwritable_etcd_list_is_reported`. Both fail without the fix.

**Failed attempt (K1304).** The first fix locked the directory itself. An independent test of the fixes (model-run) found that this fails on a guarded Cleat mount, which refuses locks on directories.
The second gave the files modes that admit every user, which `test_files_are_private_and_logs_hold_no_keys` forbids.

**K1305.** The same test found that a list which root had written was unreadable for the owner, so that `rotate` of an etcd member failed. The list now gets the directory's owner too.

**Cost.** `revoke --id` beside a read-only credential directory now exits with an error, after it has revoked the ID in the cluster.
