# K650: an idle writer answered too late for a short lease

**Found by** an independent test of the core (model-run).

**How it showed.** With a lease of 2 s, a read waited 9.3 s for a merge whose witness was idle. The bound is 7 s.

**Cause.** An idle writer learns of a merge from the response to its report, which it sent every 10 s.

**Fix.** A writer reports every 3 s, which leaves 2 s of the bound with any lease.

**Cost.** The leader gets over three times as many reports from writers. They write nothing to etcd.

**Tests.** `WitnessTest.IdleWriterAnswersWithinTheBoundOfAnyLease`, and `test_idle_witness_exceeds_stall_bound` with real processes.
