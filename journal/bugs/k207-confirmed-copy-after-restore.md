# K207: after a restore, a moved directory that had caught up stopped voting

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** With another member lost, two intact members served nothing, and the status named no remedy.

**Cause.** The node cleared the mark in its identity file, but not in its shard. A restore activates every replica again, which marked them as copied.

**Fix.** The shard drops its mark with the report from which the node drops its own.

**Test.** `RestoreTest.CopiedDirectoryThatHasCaughtUpStillVotes`.
