# K281: two steps of the runbook's restore waited for each other

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** With three chunkservers, of which two were wiped and being removed, `force-recover` found no target. The runbook put the nodes back only once the chunks served.

**Cause.** A node that is being removed takes no replica.

**Fix.** The runbook puts them back before the forced recovery. The independent test had run those steps twice with success. No code changed, so no test was added.
