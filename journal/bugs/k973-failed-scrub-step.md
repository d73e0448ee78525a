# K973: A scrub step that had failed counted as done

**Found by** tracing the rare failures of `test_scrubs_restart_with_each_epoch` (model-run). Ten runs of it passed, so the cause was found by reading, and then shown in the simulator.

**Symptom.** A damaged block stayed undetected for one more scrub interval.

**Cause.** Each replica recorded progress when it served a digest. If one member stopped just then, the step failed, but the other two had recorded it. After a change of primary, nobody repeated it.

**Fix.** The primary sends `kMarkScrubbed` after a step has succeeded. A member of 0.3.0 refuses that call, and still counts its digests.

**Cost.** One more round trip for each step.

**Test.** `FailedScrubStepTest`.
