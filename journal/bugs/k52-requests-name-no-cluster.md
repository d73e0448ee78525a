# Requests and credentials named no cluster

**Found by** an independent test of clients and operations (model-run).

**Symptom.** A client that outlived a reinstallation, or met another cluster's chunkserver at an old address, read and
overwrote a foreign volume. That volume's own writes were then acknowledged as duplicates, and dropped.

**Cause.** A request and a credential named only a volume ID, and IDs and writer epochs began at 1 in every cluster.

**Fix.** Two rules, because neither covers everything:

- Volume IDs start at a random value below 2^48 + 2^32; an upgraded cluster jumps there once. This also stops old clients and
  existing credentials, with no new certificate format. The skipped IDs are *unknown*, not deleted: otherwise an empty etcd
  would tell the open handles of the real cluster that their volumes are gone.
- A connection to a chunkserver names the cluster that it expects, and a route request does too. This covers volumes that
  already have small IDs, and the pings and relays between chunkservers, whose node IDs are hashes of names that clusters share.

**Options not taken.** A cluster ID in the certificate: `credentials create` runs before the cluster exists, and existing
credentials would have needed an exemption. Comparing the IDs in the handshake: a chunkserver listens before it knows its
cluster, so `Rpc` compares them for each message.

**Left.** Two clusters that both have volumes from before the upgrade, and share one authority, accept each other's
credentials for equal IDs if a holder points its configuration at the other cluster. An administrator's credential is valid in
every cluster of its authority, whose key that administrator holds anyway.

**Cost.** 16 bytes in each handshake, and no round trip. A connection to a daemon that is not upgraded takes two attempts.

**Tests.** `ClusterIdentityTest.CredentialOfAnEarlierInstallationOpensNoVolume` and `RequestsForAnotherClusterAreRefused`.

## Volumes from before 0.2.0

A new credential for such a volume has a second URI with the cluster's ID. It replaces the ID that the peer claims in its preamble, and the controllers and `cleat nbd` now check that ID too.
Release 0.3.0 ignores the URI, and credentials without it stay valid. `test_credential_for_old_volume_names_its_cluster` shows it.

**Still open.** `test_credential_opens_equal_volume_id_of_other_cluster` still fails: one of its two archives is an upgraded copy of the other, so both clusters have the same ID.
An administrator and the daemons must reach a cluster before it has an ID, and the empty one that a restore replaces. An ID for each credential directory was considered, and not built:
the runbook creates a second directory with the same authority to replace etcd's, which equals the set-up of a second cluster.

## An ID for each credential directory

That obstacle was a wrong guess: the runbook copies only the `etcd-*` files from the second directory. A new directory now has a random ID, which is a third URI of its credentials.
The TLS handshake fails if both certificates have one issuer and different IDs. Certificates of two issuers are not compared, so that one authority can still replace another.
`test_credential_opens_equal_volume_id_of_other_cluster` and `test_other_directory_of_the_same_authority_is_not_trusted` show it.

**Cost.** A lost directory can no longer be replaced just by running `create` again with the same external authority. The manual has the extra step.

**Still open** (`test_credential_without_directory_id_opens_other_cluster`). A credential without an ID is accepted, or the upgrade from 0.3.0 would fail. An existing directory gets no ID, because two copies of it would get different ones.
