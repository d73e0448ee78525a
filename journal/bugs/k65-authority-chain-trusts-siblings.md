# An authority's chain admitted a sibling cluster

**Found by** an independent test of the security promises (model-run).

**Symptom.** Two clusters had their own intermediate authorities under one root. The administrator of one read and wrote the other's volumes.

**Cause.** `credentials create --authority CHAIN` copied the whole chain to each bundle, and every listed certificate was a trust anchor.

**Fix.** A certificate that has signed another one in the file is only part of a chain. New bundles leave it out. For the bundles that exist,
the handshake refuses a peer that reaches it through an unlisted intermediate.

**Option not taken.** Ignoring such a root entirely would break a move from the root to an intermediate, and the promise that each listed
certificate is trusted. So an existing bundle with the root still accepted what the root had signed directly, until [K173](k173-root-signed-sibling.md).

**Cost.** A few signature checks, only for a peer with an unlisted intermediate.

**Test.** `test_credential_scope.py::test_sibling_authority_is_not_trusted`.
