# K212: A chunk stayed on two copies while its primary could not reach a member or the only spare

**Found by** an independent test of recorded histories (model-run).

**Cause.** A replica copies only from the primary.

**Fix.** After 3 s the primary moves to a member that reaches both, unless that one is more impaired. Balancing leaves such a chunk alone.

**Wrong guess.** The successor at first had to reach only the members in sync. An independent test of that fix (model-run) made two primaries alternate, with two failed links and
a learner (`test_alternating_handovers.py`). It must now reach every node that the primary reaches.

**Tests.** `test_failed_links.py`, and the three cases of `PartialPartitionTest.Primar*Move*ToTheMemberThatReaches*`.
