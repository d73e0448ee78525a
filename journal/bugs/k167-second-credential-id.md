# K167: an earlier release's revoked controller kept its access to etcd

**Found by** an independent test of upgrades and the operator's tools (model-run).

**Symptom.** After the upgrade, a controller that was revoked by ID, or rotated by an earlier release, still wrote to etcd.

**Cause.** Those bundles have a second ID for etcd. `show` did not print it, `revoke` of the PEM file missed it, and an earlier `rotate` overwrote it.

**Fix.** Both commands handle both IDs. An ID that was overwritten is random and recorded nowhere, so no list can name it. Only a new authority for etcd
excludes it, which is now an upgrade step. It restarts etcd and the controllers together.

**Test.** `test_both_ids_of_an_earlier_controller_bundle_are_shown_and_revoked`; `test_revoked_controller_keeps_etcd_access[new-authority]` runs the procedure.
