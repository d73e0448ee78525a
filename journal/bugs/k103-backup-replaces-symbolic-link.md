# A backup replaced a symbolic link

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** `metadata backup LINK --overwrite` succeeded, replaced the link by a file, and left its target stale.

**Cause.** The temporary file was renamed over the path as given.

**Fix.** The command follows the links first, also to a target that does not exist yet. It refuses a target that is no regular file, which the rename would replace too.

**Tests.** `test_backup_follows_symbolic_link`, `test_backup_replaces_symbolic_link`.
