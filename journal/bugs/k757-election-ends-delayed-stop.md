# K757: a change of leader ended a delayed stop

**Found by** an independent test of storms (model-run).

**How it showed.** A chunkserver that waited for another replica's catch-up exited within 2 s of the leader's death, and left one complete replica.

**Cause.** Seven failed heartbeats, or one that took 1.5 s, counted as "no chunk depends on this node". A new leader also counts no chunk whose members it has not yet heard from.

**Fix.** A stopping node waits for a leader until 10 s after the last answer, if chunks depended on it or a standby answers. It accepts a count of zero only 3 s after a change of the term.

**Cost.** A stop takes up to 3 s longer just after an election, and up to 10 s longer if the controllers run without a leader.

**Test.** `test_leader_change_ends_delayed_stop`.
