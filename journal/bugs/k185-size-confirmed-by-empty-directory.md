# K185: an empty directory confirmed a restored size

**Found by** an independent test of recorded histories (model-run).

**Symptom.** A reader opened a restored volume with its earlier size, and acknowledged data was out of range.

**Cause.** Two members of the last chunk must have reported, and a node counted whichever disk it ran on.

**Fix.** It counts only on the member's disk. If two of them are really wiped, the volume opens after the forced recovery.

**Test.** `RestoreAfterCrashTest.EmptyDirectoryDoesNotConfirmTheSize`.
