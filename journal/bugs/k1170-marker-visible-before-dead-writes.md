# K1170: a marker was visible before a dead process's writes (partly fixed)

**Found by** an independent test of the file system's fixes (model-run).

**Symptom.** A process was killed with queued writes to a table. Another overwrote a marker file. A reader that polled saw the marker with 60 new pages in the table, and 1,024 later.

**Cause.** [K1071's fix](k1071-write-passes-dead-process.md) started the change at once, and delayed only its reply.

**Fix.** A write, a truncation or an allocation takes its position, and then waits for the channels that had ended when it arrived.
Those start no further request, so every wait is for an earlier change, and there is no cycle. That is also why a channel skips itself, and why a failed `poll` no longer counts all channels as ended.

**Cost.** Reads of the change's range, and `fstat` of its file, wait too. So does a punch or a truncation on a full cluster, until the dead process's writes have used the reserve or failed. A deletion still takes effect at once.

**Open.** A request with a path still takes effect at once: a creation, a rename, a deletion, a change of mode, and `O_TRUNC`. Only its reply waits, and not that of `O_TRUNC` without `O_CREAT`.
Its position covers all files, so a wait there would stop every read, and the deletion that could give the dead process's writes their space.
A wait before it takes its position would let later reads pass it if its own process died. Neither was built. A fix needs positions for single names.

**Test.** `test_marker_is_visible_after_writes_of_killed_process`, whose `rename` is an expected failure.
