# K217: `credentials issue` failed after the upgrade step that lists the root first

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** "authority.key is not the key of authority.pem".

**Cause.** The issuer was the file's first certificate, and a root is trusted only if it precedes its intermediate.

**Fix.** The issuer is the certificate that has the key.

**Test.** `test_intermediate_issues_with_its_root_listed_first`.
