# K1322: `force-recover` reported a recovery that it had not made

**Found by** an independent test of the core (model-run).

**How it showed.** A node with a replaced disk went down between the command's two requests. The command printed "being rebuilt" and exited with 0, but nothing had changed, and reads timed out until it was repeated.

**Cause.** The controller skips an accepted chunk that is not recoverable any more, because a repeated request must succeed. The command printed its first plan, without comparing it with the second.

**Fix.** The command reports a chunk as recovered only if the second plan lists it, or if the response's summary has a new recovery of it, as after a lost response. It names the others, and fails.

**Rejected.** A refusal by the controller needs the first plan's version in the request, to tell a repeated request from a skipped chunk. Both responses already have that evidence.

**Cost.** A controller of 0.3.0 sends no summary. If its response is lost, the command fails, and says that the outcome is unknown.
The first version said "not recovered" then (K1454), as an independent test of the commands' fixes (model-run) showed. That test needs a build of 0.3.0, and is not in the repository. It passes now.

**Limit, by reading.** If a leader dies between a recovery's volume record and its chunk's record, and the repeated request skips that chunk, the command still lists it as recovered.

**Test.** `test_forced_recovery_reports_success_without_effect` fails without the fix.
