# K750: one close report froze the leader

**Found by** an independent test of the block API's credentials (model-run).

**How it showed.** A modified writer sent a close of 65 KB that named one chunk thousands of times. Each leader in turn stopped answering, and other volumes stalled.

**Cause.** Each entry rebuilt the chunk's stored runs, in time quadratic in its 1,024 gaps, and nothing bounded the entries.

**Fix.** Before any other work, a report must have rising chunk indexes within the largest volume, and at most 16,384 well-formed runs and unanswered writes for each. The runs are built in one pass.
One heartbeat response takes 1 MiB of reports for a volume and 8 MiB in all, so that a writer cannot push it over the message limit.

**Cost.** None for an unmodified client. Parsing a request still takes time in proportion to its size, as for every method.

**Tests.** `VolumeUseTest.OversizedOrRepeatedWitnessReportsAreRefused`, and `test_close_report_does_not_stall_other_volumes` with real processes.
