# K642: a late copy of an open hid the current writer

**Found by** an independent test of the core (model-run).

**How it showed.** A proxy delayed a writer's open, which succeeded through a standby. A second writer fenced it, and then the first copy arrived. After a later
rollback, the merge asked the fenced writer, and an acknowledged write was lost.

**Cause.** The client hedges its open, but each execution took a new writer epoch and moved the handle to the end of the list. The merge and the close took the list's order for that of the fences.

**Fix** (`open_writers.cc`). A repeated open of a listed handle returns its epoch. Epochs order the entries, and a report counts only for the entry with its epoch. An entry that a leader
of 0.3.0 has renumbered is corrected by its handle's next report. A copy that arrives after its entry is gone takes an epoch, but stays *opening* (K647), and speaks for nobody.

Rejected: failing a superseded repetition. Its answer would only equal a delayed one, which clients already handle.

**Cost.** None.

**Tests.** `WitnessTest.LateOpenOfAFencedWriterDoesNotHideItsSuccessor`, `OpenWritersTest.CloseRemovesOnlyThePredecessorsOfItsOwnEpoch`, the simulator's fault `delay_opens`, and
`test_delayed_open_hides_current_writer` with real processes. That test took a rise of the writer epoch as proof that the copy had arrived, and now waits for twice the delay. The model `rollback_writers` has two writers, and shows the loss with `REPEATED_OPEN_TAKES_EPOCH` and `CLOSE_REMOVES_SUCCESSOR`.
