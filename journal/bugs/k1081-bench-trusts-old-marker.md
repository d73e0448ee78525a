# K1081: `bench` overwrote a volume that it had once benchmarked

**Found by** an independent test of the operator's tools (model-run). [K892](k892-bench-overwrites-clone.md)'s fix had left it.

**How it showed.** A program wrote beyond the first 128 KiB of a benchmarked volume. The next `bench`, without `--overwrite`, fenced it and overwrote its data.

**Cause.** The marker permitted every later run.

**Fix.** The marker has the volume's ID and the command's own writer epoch, and counts only while both are current. That replaces the second check of [K1030](k1030-bench-beside-open-writer.md), whose test now also accepts a refusal before the open.

**Cost.** `--overwrite` is needed once after 0.3.0's marker, a metadata restore, or a run that ended between its open and its marker.

**Test.** `test_bench_overwrites_open_writer_beyond_marker`.
