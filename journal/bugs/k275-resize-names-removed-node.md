# K275: a resize was refused for the sake of a removed node

**Found by** an independent test of the operator's tools (model-run), as a lead. A unit test then showed it.

**Symptom.** For about 12 s after each election, the resize of a restored volume failed, and advised to remove a node that had been removed.

**Cause.** A lost node is excused only once its lease has expired, and the error until then was final.

**Fix.** That error is retried, so the command waits.

**Test.** `SummaryRestoreTest.ResizeJustAfterAnElectionNeedsNoRemovedNode`.
