# K1004: one stopped source of a merge blocked the forced recovery of a whole volume

**Found by** a reading of the forced recovery (model-run), and shown in a unit test.

**How it showed.** Two chunks of a volume with a snapshot needed a forced merge, and a source of one was stopped. Even the listing timed out.

**Cause.** The plan must know which snapshots each source has intact, and failed as a whole without one answer.

**Fix.** The plan leaves out such a merge, as it does for a restored chunk, and names the node. If no other chunk is left, that is the command's error.

**Rejected.** Doing the same for a stopped last replica. The test of K57 requires that refusal, which has a clear message, and in it the other chunk's lost disks return afterwards.

**Cost.** The later recovery fences the writer again.

**Test.** `ForcedRecoveryTest.StoppedSourceDefersOnlyItsOwnMerge`.
