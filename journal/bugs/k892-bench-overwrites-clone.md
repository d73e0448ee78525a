# K892: `bench` without `--overwrite` wrote into a clone, and fenced a first writer

**Found by** an independent test of the commands' fixes (model-run).

**Cause.** The command took a volume for empty if it had had no writer and its working set was zero, but a clone has data before its first writer. And the C API has no conditional open.

**Fix.** A volume without the marker must have no allocated block, as for `mkfs`. The command notes the volume's ID and writer epoch before it inspects it, and the writer's open is conditional on both.
That replaces the second scan of [K891](k891-delayed-bench.md), but [not its second look at the marker](k1030-bench-beside-open-writer.md). Requests still go through the C API.

**Left.** The marker still permits a run on a volume that another program has written beyond its first 128 KiB, as the command's page says.

**Cost.** One more open, and a request for each chunk of a new volume. A marked volume takes one more request to the controller.

**Tests.** `test_bench_overwrites_clone`, and `test_delayed_bench_overwrites_later_data`, which now also requires that the writer is not fenced.
