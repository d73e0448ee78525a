# A half-upgraded cluster lost a revocation with etcd

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** With only the controllers, or only the chunkservers, upgraded from 0.1.0, a credential that was revoked after the last backup worked
again once etcd was lost and restored.

**Cause.** A chunkserver of 0.1.0 neither stores nor serves its list, and a controller of 0.1.0 asks for none.

**Wrong guess.** That only a change to 0.1.0 could help, since no upgraded daemon holds the list and can also hand it on.

**Fix.** The command is upgraded too. `credentials revoke` already records the list in the authority's directory, [for etcd](k37-revoked-controller-keeps-etcd.md).
`metadata restore` adds that list to the backup before it sends it, so a controller of any release stores it.

**Left.** In a half-upgraded cluster, a revocation is still lost if either command runs without the authority's directory, or is of an earlier release.

**Cost.** None.

**Test.** `test_credential_scope.py::test_restore_keeps_a_revocation_that_no_daemon_has`.
