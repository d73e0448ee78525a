# K891: A delayed `bench` without `--overwrite` overwrote a later writer's data

**Found by** an independent test of the commands' fixes (model-run).

**Cause.** The command checked the volume through a reader, and opened it as a writer later, without a condition.

**Fix.** It repeats the check of the data through the writer's handle, before its first write.

**What remained, until [K892](k892-bench-overwrites-clone.md).** That open still fences the later writer, because the C API has no conditional open. A clone that has had no writer passes the check if its data is outside the working set.

**Cost.** A second scan of the working set, for a volume without the marker.

**Tests.** `test_delayed_bench_overwrites_later_data`.
