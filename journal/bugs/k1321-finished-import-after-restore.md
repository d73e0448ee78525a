# K1321: after a restore, a finished import's volume did not open

**Found by** an independent test of the core (model-run).

**How it showed.** The metadata was backed up during an import, and restored after the import had finished. An open failed at once, and was not retried: "an import into volume db has not finished".
With the guard in the backup, that lasted until every chunk served. With a backup from before the guard, only the first open failed, which was a regression of K1083's fix.

**Cause.** `CheckImportClaim` gave its final refusal from restored metadata, before the chunks had reported their snapshots. For an import's target without a snapshot ID, only that open started the survey.

**Fix.** A restore starts the survey of every import's target. Until it ends, the refusal is `kUnavailable`, so opens, resizes and snapshots wait as for any restored volume.

**Cost.** After a restore, the open of a volume whose import really is unfinished gets its refusal only after the survey, and times out while a chunk is unavailable.

**Test.** Both cases of `FinishedImportTest.FirstOpenAfterRestoreSucceeds` fail without the fix.
