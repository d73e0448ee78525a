# K605: The outside check judged quorums by outdated members

**Found in** the long outside check of 0.3.0, as a stall of 35.7 s under overlapping faults. An independent test of the core (model-run) traced it to the harness.

**Cause (inferred).** `RandomFaults` stored each chunk's members once. If a member had been replaced since, it could assume a quorum that did not exist, and then waited 17 s for progress
before it ended each fault. Two such waits match the stall. In 76 trials of that sequence, all 58 with two current members up served within 1 s, and the other 18 stalled, as they must.

**Fix.** The harness follows the members in the background, and decides again whether stalls are excused whenever it begins or ends a fault, and while it waits for progress.

**What remains.** The original run's members are unknown, so the cause is not proven. A later [long check](../outside-check.md#before-release-040) passed, but ran `mix_random_faults` only twice.
