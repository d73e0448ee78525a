# K1085: concurrent revocations dropped IDs from etcd's list

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Six `credentials revoke` commands ran at once on a slow disk. All succeeded, but `etcd-revoked.crl` lacked some IDs.

**Cause.** Each read, merged and replaced the file without a lock. So did `issue` and `rotate` for an etcd member.

**Fix.** All hold `revocations.lock` in the credential directory meanwhile. Its first mode caused [K1231](k1231-revocation-omitted-from-list.md).

**Test.** `test_revocation_keeps_the_ids_of_a_concurrent_one`. The finder's reproduction needs up to 100 rounds, and is not kept.

**A later test.** In an independent test of the fixes (model-run), all 57 concurrent revocations by two users reached the list.
