# K822: `bench` without `--overwrite` fenced the running writer of a volume that had data

**Found by** an independent test of the operator's tools (model-run).

**Cause.** The command took a volume for unused if its first 128 KiB and the working set were zero. A writer with data elsewhere, or with none yet, was fenced.

**Fix.** A volume without the benchmark's marker must also have writer epoch 0. The check precedes the open and is not part of it, because the command uses the C API:
a first writer that opens in between is still fenced (K892), but keeps its data (K891).

**Cost.** One request to the controller. A run that was killed between its open and its marker needs `--overwrite` the next time.

**Test.** `test_bench_fences_writer_of_volume_with_data`.
