# K950: just after an election, a refused import cancelled a running one

**Found by** an independent test of the operator's tools (model-run). It is a variant of K667.

**How it showed.** An import ran, the leading controller was restarted, and a second import was refused in the next seconds. The first then failed, and its volume was reverted.

**Cause.** A refused import cancels an earlier one if the volume has no open handle. A new leader knows no handles until they report, and its empty list was taken for evidence.

**Fix.** The list says when it may be incomplete, by the rule that `volume delete` already used (`LeaderContext::KnowsAllUsers`). The import then only refuses, and `volume info` prints a line.

**Cost.** For 20 s after an election, a refused import does not cancel an abandoned one.

**Test.** `test_refused_import_ends_running_import_after_election` failed 2 of 2 runs without the fix, and passed 10 of 10 with it.
