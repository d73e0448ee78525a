# K225: the handovers of a large volume exceeded the stall bound

**Found by** an independent test of recorded histories (model-run).

**Symptom.** A writer of 40 TiB that could not reach one node waited for 14 to 18 s, at 10 to 20 ms of message latency.

**Cause.** Handovers are paced, on the assumption that the old primary serves meanwhile. A client got a relay only if its primary was to stay.

**Fix.** It also gets one if the handover has not happened 2 s after its report.

**Rejected.** Without the pacing, these handovers would stall the clients that do reach the node.

**Test.** `PartialPartitionTest.WriterUsesRelaysWhileHandoversAreQueued`.
