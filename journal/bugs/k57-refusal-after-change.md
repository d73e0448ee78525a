# K57: a refused command had already changed something

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** `force-recover` failed on its second chunk after it had recovered the first for good, which lost a write that the returning disks held. `drain --all-disks` was refused for the
last disk after it had begun to drain the others.

**Cause.** Three refusals were checked only as each chunk was recovered. The drain sent one request for each disk, and each counted the chunkserver's other disks as its rack.

**Fix.** A forced recovery checks every chunk, and selects its members, before it changes any. Each request of a drain or a removal names all the disks, and the controller checks
all of them, without counting any as remaining.

**Cost.** A forced recovery waits until no chunk of the volume has a pending metadata write.

**Tests.** `ForcedRecoveryTest.RefusalOfALaterChunkChangesNoEarlierOne` and `test_refused_command_for_all_disks_changes_none` fail without the fix.
