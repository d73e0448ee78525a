# K1091: combined forks excluded an intact member

**Found by** an independent test of the fix of [K1005](k1005-diverged-third-member.md) (model-run), which introduced it.

**How it showed.** Five times, one member was down while the primary crashed and restarted. At its fifth return it refused to start and was rebuilt, although no disk was rolled back.

**Cause.** A fork stayed until its replica replied in a merge. The fifth was combined with an obsolete one, which gave the latest epoch the limits of an earlier outage. I had assumed that a member which returns soon takes part in a merge.

**Fix.** A primary removes a replica's forks once that has started its epoch, and a merge keeps only the forks that all replies of the merged epoch have. So only forks of one outage are combined.

**Cost.** One more state entry at such a return.

**Test.** `ReturningMemberTest.KeepsItsReplicaThroughSeveralOutages` fails without the fix.
