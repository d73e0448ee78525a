# K103: Scrubs restarted with each epoch

**Found by** an independent test of disk faults (model-run).

**Symptom.** With restarts more often than `scrub_interval`, damaged blocks stayed undetected for well over one interval.

**Cause.** Each new primary drew a new random delay, and began at offset 0.

**Fix.** A chunk is due at a fixed phase of the wall clock, which a hash of its ID gives. Each replica notes how far the digests that it has served reach, and when they last reached the end.
Both are in its snapshot, so any later primary knows whether a scrub is overdue, and where to continue. `cleat volume verify` counts as a scrub.

**Rejected.** The fixed phase alone: a chunk that lacks a member at that moment would miss a whole interval.

**Cost.** One snapshot for each scrub. A chunk whose clock is set back is scrubbed once more.

**Tests.** `ScrubTest`, `test_scrubs_restart_with_each_epoch`.
