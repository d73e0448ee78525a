# K1030: a delayed `bench` overwrote the data of a writer that was already open

**Found by** an independent test of the fix for [K892](k892-bench-overwrites-clone.md) (model-run), of which it was a regression.

**Symptom.** On a volume that had been benchmarked, an open writer replaced the marker between the command's check and its open. The command overwrote that data.

**Cause.** The conditional open had replaced the second check, but a writer that is already open writes without changing the writer epoch.

**Fix.** A volume that has had a writer is checked again through the command's own writer. That open has fenced the other one by then: the marker permits it.

**Cost.** One read.

**Test.** `test_delayed_bench_overwrites_data_of_open_writer`.
