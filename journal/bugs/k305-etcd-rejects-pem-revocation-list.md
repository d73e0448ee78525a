# K305: etcd 3.6 rejected every connection

**Cause.** `etcd-revoked.crl` was PEM. Since 3.6, etcd parses that file only as DER, and rejects the connection on an error. Versions 3.4 and 3.5 take both.

**Fix.** The list is written in DER. A stored PEM list is still read, and is rewritten whenever a member's bundle is issued or rotated, at each revocation, and by
`dev up`.

**Cost.** None at run time. An existing cluster rotates its members' bundles before it upgrades etcd to 3.6.

**Test.** `test_etcd_revocation_list_is_der_and_keeps_the_ids_of_a_pem_list`. It runs Debian's etcd 3.4; no build of 3.6 was run with this change.
