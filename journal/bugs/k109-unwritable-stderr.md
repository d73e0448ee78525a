# K109: a warning aborted a process whose stderr was broken

**Found by** an independent test of the connectors (model-run).

**Symptom.** A credential file was briefly empty while stderr was a pipe without a reader. Applications, mounts and chunkservers aborted.

**Cause.** The warning used `fmt::print`, which throws if the write fails.

**Fix.** It uses `fputs`. The library prints nothing else, apart from the message before an abort.

**Cost.** None.

**Test.** `test_unwritable_stderr_aborts_client` fails without the fix.
