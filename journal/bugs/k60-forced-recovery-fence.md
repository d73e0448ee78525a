# K60: a forced recovery fenced the writer on only some chunks

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** After the recovery had given up one of its writes, the running writer went on committing to the other chunks.

**Cause.** Only the records of the recovered chunks got the new writer epoch.

**Fix.** Every chunk of the volume gets it, with a handover to its own primary, because a primary applies that epoch when it starts. The command does not wait for the handovers, which take milliseconds.

Five of 600 seeds then failed with an unexpected `fenced`. The simulator allowed that error from the survivor's first seal on, and the other chunks now fence earlier. It is allowed from the transaction
that stores the recovery.

The chunks of a later resize were missed at first: see [K136](k136-resize-after-forced-recovery.md).

**Cost.** One planned handover for each chunk of the volume.

**Test.** `ForcedRecoveryTest.WriterIsFencedOnTheChunksThatLostNothing` fails without the fix.
