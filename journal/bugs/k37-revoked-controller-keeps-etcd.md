# A revoked controller kept its access to etcd

**Found by** the project's manual, which listed it as a limit.

**Symptom.** After `credentials revoke`, the bundle's `etcd-credential.pem` could still rewrite the metadata.

**Cause.** etcd checks only its own revocation list, and nothing wrote one. The certificate for etcd also had an ID of its own, which no command showed.

**Fix.** `revoke` writes the cluster's list as `etcd-revoked.crl`, which etcd's bundles include, and which the example configuration and `cleat dev` apply to
the client and peer ports. A controller's two certificates now share one ID. For an older bundle, `revoke` takes both IDs, and `rotate` prints both.

**Left.** etcd has no call that changes the list, so an operator copies the file to each member. etcd reads it in each handshake, so an
open connection lasts until that member restarts. The command says both.

**Cost.** etcd parses the file in each handshake.

**Test.** `test_credential_scope.py::test_revoked_controller_loses_access_to_etcd`.

## What would end the operator's step (K308)

None of these was built.

| Option | Obstacle |
| --- | --- |
| One etcd user for each controller, which `revoke` deletes | Controllers use etcd's JSON gateway, which does not take a certificate's name as the user. They would need passwords, and the administrator a route to etcd |
| An agent beside each member that rewrites the list and restarts it | A revoked ID does not show its role, so every revocation of a client would restart etcd. The holder could also remove its ID first |
| Certificates for etcd that last minutes | Their authority's key would have to be online, and an open connection still outlives its certificate |

**Failed attempt.** The first option was tried on etcd 3.4.23 with the bundles of `credentials create`: a user with a password, and `auth enable`. The gateway then answered every request of a controller's certificate,
`/v3/auth/authenticate` included, with "CommonName of client sending a request against gateway will be ignored". Every issued certificate has a common name, so that step stops all controllers until each has a new bundle and a password,
and a controller of 0.3.0 cannot send one. `test_revoked_controller_keeps_etcd_connection` stays an expected failure.
