# K1254: the second merge of an epoch reused the seq of a staged no-op

**Found by** the simulator, in 3 of 2,000 seeds with `--faults snapshots`, just after the fix of [K1211](k1211-k1212-repeated-writes-and-snapshots.md).

**How it showed.** The new primary aborted at its first record: "invariant violated: presence != RecordPresence::kDurable".

**Cause.** A merge that relies on the writers stages its no-ops before it admits the repeated writes. If one cannot follow the log, the primary waits for the third member, and merges again in the same epoch.
That log could end below the staged no-ops, which its start then made live. The path is older, but took a rollback. The fix of K1211 made it reachable without one.

**Fix.** The second merge extends its log with no-ops through the end of the first.

**Cost.** The followers log those no-ops too.

**Test.** `SecondMergeOfAnEpochReusesNoSeq` aborts without the fix. The three seeds pass with it.
