# K1190, K1191: `credentials rotate` and `revoke` accepted another cluster's bundle

**Found by** an independent test of the controller (model-run). K1190 is a regression of [K52](k52-requests-name-no-cluster.md)'s directory IDs, and K1191 a remainder of K52.

**How it showed.** Two clusters shared an authority, and the command selected the wrong one. `rotate` gave the bundle that cluster's directory ID, so its daemon was refused at the next connection (K1190). `revoke` reported success, and the credential stayed valid (K1191).

**Cause.** `CheckOwnsCredential` and `CheckBundleIsTrusted` checked only the signature.

**Fix.** Both also compare the directory IDs, if both exist and the authority is the same, as the handshake does. That covers `issue --volume` too. A bundle directly inside the directory is still rotated, which the replacement of a lost directory needs.

**Cost.** None.

**Test.** `test_bundle_of_other_directory_is_refused`.
