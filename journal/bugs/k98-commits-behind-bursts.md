# K98: commits waited behind page bursts and zeros

Also K29's failovers under a volume limit.

**Found by** an independent test of isolation (model-run).

**Symptom.** A commit waited for seconds. Under a bandwidth limit, a reader of 32 MiB starved the writer, which then deposed its primary.

| Cause | Fix |
| --- | --- |
| The volume limit had one queue in each handle | A fair queue, in which serial writes, small and bulk reads and writes take turns by cost |
| A large request was charged at once, and every handle waited for its debt | It is charged in slices, for which only its own flow waits. A shard admits smaller requests during its debt, and refuses with `kOverloaded` |
| A commit behind 8,192 incomplete writes was beyond the request span | Up to 4,096 serial writes may exceed the span. A primary accepts twice the span |
| `cleat nbd` issued all writes of a zeroing at once, which filled the volume's 256 MiB | They have a window of 32 MiB |

Under a limit, a write waits until its dependencies in other flows are complete. Otherwise it would wait at the primary for a write that is still in
the client, and the client would blame the primary.

While chunk 0 had no primary, each handle applied the whole limit. A busy handle now keeps the share that it had.

**Rejected.** Paying for a large request in advance: at 1 MiB/s, a read of 32 MiB would outlast its timeout.

**Cost.** A handle can have one large request of each flow in debt, instead of one in all.

**Tests.** `test_commit_waits_behind_page_burst`, `test_nbd_write_zeroes_blocks_commits`, `test_volume_limit_causes_failovers` and `VolumeLimitsTest`.
