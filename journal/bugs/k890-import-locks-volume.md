# K890: An interrupted import locked a volume with data for ever

**Found by** an independent test of the commands' fixes (model-run). It is a regression of K667's fix.

**Symptom.** An import that would have been refused was interrupted while it held the guard, or the base of a killed import was deleted. Every repetition was then refused, and only `volume delete` removed the guard.

**Cause.** Since K667, a refused import leaves an earlier one alone, because that may still run. Nothing else cancels an import.

**Fix.** A refused import cancels the earlier one if the volume has no open handle, and otherwise says so. It keeps the guard of a volume that was empty, which a full stream can still finish.

| Rejected | Why |
| --- | --- |
| Refuse to delete the base during an import | A forced recovery or a restore can remove the base too, and the first trigger has none |
| Look only for a writer's handle | A running import has only readers while it compares the volume with its base |

**Cost.** The handles of a killed import count for 30 s, and any open reader delays the cancellation. An import that is paused for longer can be cancelled, and then fails as fenced.

**Tests.** `test_interrupted_import_locks_volume_with_data`, `test_killed_import_locks_volume_without_base`. They repeat the import while it asks for that.
