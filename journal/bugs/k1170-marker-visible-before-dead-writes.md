# K1170: a marker was visible before a dead process's writes

**Found by** an independent test of the file system's fixes (model-run).

**Symptom.** A process was killed with queued writes to a table. Another overwrote a marker file. A reader that polled saw the marker with 60 new pages in the table, and 1,024 later.

**Cause.** [K1071's fix](k1071-write-passes-dead-process.md) started the change at once, and delayed only its reply.

**Fix.** A write, a truncation or an allocation takes its position, and then waits for the channels that had ended when it arrived.
Those start no further request, so every wait is for an earlier change, and there is no cycle. That is also why a channel skips itself, and why a failed `poll` no longer counts all channels as ended.

**Cost.** Reads of the change's range, and `fstat` of its file, wait too. So does a punch or a truncation on a full cluster, until the dead process's writes have used the reserve or failed.

## Requests with a path

That fix left a creation, a rename, a deletion, a change of mode, and `O_TRUNC`. The position of such a request covers all files, so a wait there would stop every read.
A wait before it takes its position would let later reads pass it if its own process died.

**Fix.** It waits before it takes its position, and is dropped if its own socket has ended by then. It has had no effect, so that equals a request that the daemon never read.

**The same mistake, by reading.** Only changes through a descriptor counted as a dead process's. A marker's overwrite could pass a dead process's `O_TRUNC` or rename that was not durable yet. Those now count too.
A rename therefore waits only for the writes to its file that precede its position, because a later one may be waiting for the rename.

**Wrong guess.** That the fix needs positions for single names.

**Cost.** The replies waited already, except that of `O_TRUNC`. A deletion now frees its space only after the dead process's writes. If those wait because the disks' reserve is used up, it can no longer free space for them.
A call that is still waiting when the daemon stops gives `CLEAT_DISCONNECTED`.

**Tests.** `test_marker_is_visible_after_writes_of_killed_process`, whose five variants with a path fail without this fix, and `SessionPropertyTest.WriteFollowsPathChangeOfKilledProcess`, which does too.
`test_rename_of_killed_process_does_not_follow_later_call` covers the dropped request.

**A later test.** An independent test of the clients (model-run) killed groups of three processes with queued writes, truncations and appends in 279 rounds, half of them with killed primaries, and saw no late change and no wait over 0.42 s; that was before the fix for requests with a path.
