# K1362, K1363: a revocation omitted etcd's list, and root's commands excluded a bundle's owner

**Found by** an independent test of the operator's tools (model-run), on real processes. They are siblings of K1231 and K1305.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K1362 | `credentials revoke FILE.pem` of a controller or an etcd member succeeded although it could not write etcd's list | It looked for a bundle's second file to tell whether the credential opens etcd | It uses the certificate's role |
| K1363 | After root's `volume delete` or `credentials rotate`, the owner could not read the `.deletions` file or the credential | Only the revocation files got their directory's owner | The records get their directory's owner. Rotated files keep their own |

**Rejected.** Giving every issued credential to its directory's owner. Whoever created the `--output` directory would get the private key.

**Cost.** Revoking a controller's PEM file on a host without the credential directory now fails after the revocation, as its bundle does.

**Tests.** `test_unwritable_etcd_list_is_reported_for_a_pem_file` and `test_rotation_and_deletion_by_root_keep_the_owner` fail without the fixes.
