# K208: two procedures of the runbook damaged credentials

**Found by** an independent test of the operator's tools, and by a review (both model-run).

**Symptom.** After "Replace etcd's authority", revoking a daemon's bundle succeeded and revoked nothing that was in use. "Renew an authority" replaced an external
authority's certificate by a self-signed one.

**Cause.** The first switched to a new directory, whose bundles have new IDs that no daemon uses. The second copied over `authority.pem`, which is a symbolic link after `--authority`.

**Fix.** The new `etcd-*` files go into the original directory, which stays in use. A controller's bundle then has two IDs, and `revoke` covers both. A linked authority is renewed by its issuer.

**Test.** `test_replaced_etcd_authority_keeps_ids_in_use`.
