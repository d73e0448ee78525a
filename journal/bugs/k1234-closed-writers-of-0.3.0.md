# K1234: after a restore, a writer that had closed under 0.3.0 counted as unknown

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** In a cluster that was restored before or after the upgrade, `volume delete` and incremental imports were refused for each volume whose last writer had closed under 0.3.0.

**Cause.** The check for a writer that the backup lacks compared the first chunk's fence with `closed_writer_epoch`, which 0.3.0 never stored.

**Fix.** A restore stores the backup's writer epoch in the volume's record, and only a higher fence shows such a writer. A later restore keeps that value, since its backup may lack the same writer.
After a restore by 0.3.0 the value is absent, and the commands check only the listed writers, as that release did.

**Rejected.** Setting `closed_writer_epoch` at the upgrade would rewrite every volume's record, and that field also decides which writer is a witness.

**Test.** `RestoreTest.WriterThatClosedUnderAnEarlierReleaseBlocksNoDeletion`.
