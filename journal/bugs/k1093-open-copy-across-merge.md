# K1093: a member of a witnessed merge resumes a copy from the lost history (open)

**Found by** an independent test of the fix of [K1006](k1006-earlier-cut-on-third-member.md) (model-run), on real processes. It is older than that fix.

**How it shows.** As in K1006, but the lagging member has returned, and is copying from the primary when the other two crash. It takes part in the merge. Whenever it is the primary later, the completed snapshot is `not found`.

**Cause, by reading.** Its seal reply shows neither the copy's target nor the cut that it has copied. It resumes that copy with the lost target, drops the cut (Y4), and never freezes the real one.

**Not fixed, for lack of time.** Applying the [fork](../../src/replication/README.md#forks) to a member of the merge is no fix: the primary has started by then, so the fork would exclude both other members.
The seal reply should carry the highest `seq` that the replica has copied or knows to be stable. If the merged logs end below it, the merge lacks records, and must wait for the third member.

**Test.** None yet. The reproduction depends on sleeps, and needs a simulator scenario.
