# K239: core dumps onto a mount were empty

**Found by** an independent test of the mount (model-run).

**Symptom.** Each core file had 0 bytes.

**Cause.** The check for a killed caller from [K198](k198-io-uring-short-read.md) tested `PF_SIGNALED`, which a dumping thread has too, and refused the ELF header.

**Fix.** A thread with `PF_DUMPCORE` counts as killed only while `SIGKILL` is pending.

**Cost.** None.

**Test.** `test_core_dump_is_complete`.
