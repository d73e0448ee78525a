# K211: A requested handover extended an inherited lease

**Found by** an independent test of recorded histories (model-run).

**Symptom.** After a change of leader, a chunk stalled for 22 to 26 s.

**Cause.** A primary that had been asked for a handover counted as having no grant, so the new leader did not probe it as [K82](k82-renewal-of-lost-lease.md) requires.

**Fix.** Such a primary is probed too.

**Tests.** `RequestedHandoverDoesNotExtendAnInheritedLease`, `test_requested_handover_extends_inherited_lease`.
