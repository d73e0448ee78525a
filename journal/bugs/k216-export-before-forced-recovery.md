# K216: `inspect --export` saved nothing where `force-recover` advised it

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** The last copy of an acknowledged write could not be saved before the operator gave it up.

**Cause.** The export refused a replica whose block copy was unfinished, and needed a store that opens. A damaged store is one that does not.

**Fix.** The first is exported as its image and then its records. For a damaged store, each image is read through its own block table and checksums. The command exits with 1, and says what each file lacks.

**Limit.** The intact records of a damaged log are not exported. That breaks no promise: the manual says so, and the command names the lack for each file and exits with 1.
They cannot be applied safely, since the damage may hide the snapshot that voided them or checkpointed later writes. The runbook now says to copy such a directory, so that they are not erased.

**Tests.** `test_export_without_log.py`, `test_export_omits_partial_replica` and `test_export_omits_images_of_damaged_store`.
