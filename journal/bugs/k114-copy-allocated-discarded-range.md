# K114: a copy turned a discard of unwritten ranges into allocated ones

**Found by** an independent test of real processes (model-run).

**How it showed.** A client trimmed 9 GiB that it had never written while a backup copied blocks. Once that backup was the primary, NBD
reported the range as data.

**Cause.** A copy overlays the source's checkpoint in progress, and exported its discards as changes whether or not the range had table
pages. The receiver created a page for each 2 MiB, to remember the discard.

**Fix.** The overlay knows which pages its records write. A discard is exported only where a page exists or will, which is what the
source exports once the checkpoint has ended.

**Cost.** None.

**Tests.** `CopyRulesTest.DiscardInCheckpointInProgressCreatesNoTablePageForUnwrittenRange`.
