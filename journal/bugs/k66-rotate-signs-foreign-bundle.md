# `credentials rotate` signed another cluster's bundle

**Found by** an independent test of the security promises (model-run).

**Symptom.** With the configuration of the wrong cluster, `rotate` turned a test cluster's writer credential into one for a production volume.

**Cause.** It copied the role and the volume ID from a certificate that it had not verified.

**Fix.** The selected authority must have signed the certificate, or one that the administrator's own bundle lists, as during a change of authority.
The rotated bundle's `authority.pem` does not count, because its holder can write it. An expired certificate still rotates.
The same mistake was in `issue`, which took a volume ID from one cluster and the key from another, and in `revoke`, which
reported success for a bundle of another cluster and left it valid.

**Cost.** None.

**Tests.** `test_credential_scope.py::test_bundle_of_another_cluster_is_refused` and `test_rotation_to_a_new_authority`.
