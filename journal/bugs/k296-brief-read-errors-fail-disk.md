# K296: brief read errors take a disk out of service (open)

**Found by** the simulator: seed 71864.

**Symptom.** All reads of three disks failed for a short time. After 0.52 s, one disk counted as failed: `6 consecutive reads failed`.

**Open.** Whether that limit or the simulator's check is too strict was not examined, and no fix was tried.

**Test.** `expected_failure_K296_brief_read_errors`.
