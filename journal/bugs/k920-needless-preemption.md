# K920: A rolling restart made a standby depose a working leader

**Found in** CI, where `test_rolling_restart_hands_over_every_primary` saw the leader's counters reset. 12 further runs passed without the fix.

**Cause.** A standby refuses each node during an election, and again while that node starts and searches for the leader. Two refusals 2 to 6 s apart look like one unanswered period.
A registration reset that period only at the node's next refusal, and a node that has found the leader causes none. The wait of K757 probably made such timing likelier.

**Fix.** A standby does not count a node whose stored boot count has changed since its last refusal.

**Cost.** None.

**Test.** `LeaderFailureTest.NodesThatRestartSoonAfterAnElectionCauseNoOther`. Without the fix, 6 of its 8 delays cause another election.
