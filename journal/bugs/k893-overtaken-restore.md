# K893: Refused commands starved `metadata restore`

**Found by** an independent test of the commands' fixes (model-run). It is a regression of K662's fix.

**Cause.** A restore is refused as late once any change with a later ticket has started. A frozen leader refuses every other change, so a job repeated its command every 50 ms, and each attempt counted.
With a round trip of 80 ms, the restore was always overtaken.

**Fix.** While the leader is frozen, only a restore overtakes a restore.

**What remains.** By reading, commands that succeed more often than once per round trip can delay a `restore --overwrite` of a running cluster.

**Cost.** None.

**Test.** `tests/reproductions/restore/test_overtaken_restore.py`.
