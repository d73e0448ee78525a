# K893: Refused commands starved `metadata restore`

**Found by** an independent test of the commands' fixes (model-run). It is a regression of K662's fix.

**Cause.** A restore is refused as late once any change with a later ticket has started. A frozen leader refuses every other change, so a job repeated its command every 50 ms, and each attempt counted.
With a round trip of 80 ms, the restore was always overtaken.

**First fix.** While the leader was frozen, only a restore overtook a restore. Commands that succeed could still starve `restore --overwrite`, and so could those that the leader of an empty etcd refuses ([K951](k951-restore-of-empty-etcd-starved.md)).

**Fix.** Once a restore has been overtaken, the other commands are refused as transient until its next attempt. The exception for a frozen leader is gone.

**Cost.** The late request of a killed restore delays other commands by 1 to 5 s.

**Tests.** `tests/reproductions/restore/test_overtaken_restore.py`, and `FrequentCommandsOvertakeOnlyOneAttemptOfARestore`, which fails if the other commands are not refused.
