# K166: `credentials revoke` accepted another cluster's files

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** Given another cluster's PEM file or etcd bundle, the command reported success. The credential stayed valid there.

**Cause.** Only a directory with `credential.pem` was checked.

**Fix.** The file that supplies the ID must be signed by one of the two authorities. An etcd bundle now needs the authority's directory before anything changes.

**Test.** `test_bundle_of_another_cluster_is_refused`.
