# K263: files took the numbers of closed standard descriptors

**Found by** an independent review of the operator's tools (model-run), as a lead.

**Symptom.** A chunkserver that started with descriptors 0 to 2 closed used them for its lock file and its event loop. Log lines go to descriptor 2 and reports to 1,
whatever those are. No damaged data was observed.

**Cause.** `open` returns the lowest free number.

**Fix.** `cleat` first opens `/dev/null` for each of the three that is closed. Stdout is opened for reading, so a report to it still fails.

**Test.** `test_chunkserver_does_not_reuse_closed_standard_descriptors`.
