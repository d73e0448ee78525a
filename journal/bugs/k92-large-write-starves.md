# K92: a write of the largest size starved

**Found by** an independent test of real processes (model-run).

**How it showed.** With a 128 MiB log, the second write of 32 MiB timed out beside another volume's 512 bytes every 10 ms.

**Cause.** The first write's age counts from its own end, so its checkpoint was not due, and the log was never idle. A refusal had no effect.
Under more load, small records would also take each byte that a checkpoint freed.

**Fix.** A refusal for lack of log space makes all waiting checkpoints due. A refused record holds a claim: after 500 ms, later and smaller records
must leave its space free. The claim is ignored while no checkpoint is pending, because a smaller record may be what makes the others stable.

**Cost.** Beside such a record, small writes can wait for one checkpoint.

**Tests.** `SpaceTest.RefusedRecordStartsCheckpointWhileLogIsNeverIdle`, `SpaceTest.SmallRecordsDoNotStarveLargeOneOnSlowDisk` and
`test_large_write_starves_beside_light_volume`.
