# K945: time records filled a stalled journal's buffer, and stopped overwrites

**Found by** an independent test of the clients (model-run). A regression of [K737's fix](k737-stale-modification-time.md).

**Symptom.** With the first chunk unavailable, synced overwrites of 1,000 files in a healthy chunk stopped after 14 s.

**Cause.** Each overwritten file added a record every second. At 1 MiB of unwritten records, every change waits.

**Fix.** The timer adds records only while under half of that is unwritten, and otherwise waits for the journal.

**Rejected.** One unwritten record for each file. 15,000 files would still fill the buffer.

**Test.** `FileSystemTest.OverwritesContinueWhileJournalIsStalled`.
