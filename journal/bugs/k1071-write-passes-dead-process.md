# K1071: a write in the file daemon returned before a dead process's writes to another file

**Found by** an independent test of the clients (model-run). [K1022's fix](k1022-directory-rename-passes-writes.md) covered only names and modes.

**Symptom.** A process was killed with queued writes. Another then overwrote a marker file. A reader saw the marker, and the first file changed afterwards.

**Cause.** A change of contents waited only for earlier changes of its own range.

**Fix.** The reply to a write, a truncation or an allocation also waits for the channels that had ended when it arrived.
[K1170's fix](k1170-marker-visible-before-dead-writes.md) moved that wait before the change.

**Cost.** One `poll` for such a call, if another channel has changes in progress. Not measured. Commits wait for a dead process's queued writes, also if those are limited or in an unavailable chunk.

**Test.** `test_marker_write_follows_writes_of_killed_process`.
