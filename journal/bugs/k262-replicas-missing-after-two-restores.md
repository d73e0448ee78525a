# K262: the simulator took a replica that had never existed for a lost one

**Found by** the simulator: seed 8612 on commit `eba125e`.

**Symptom.** A node reported two replicas as missing although no fault had destroyed data. They were rebuilt, and every answer was right.

**Cause.** The node lost power in the instant in which the two chunks were stored, so it never created them. After a first restore, its record said so
(`stored_version_before_restore`). It then created a replica of a new volume, which raised its stored version, and a second restore discarded the record before the chunks
were verified. Nothing then told a replica that had never existed from a lost one, and M2 requires a rebuild in that case. So the check was wrong, not the system.

**Fix.** The test hooks record the ID of each replica that is created, and of each that is found missing. After a second restore, a missing replica is a violation only if it was
ever created. With at most one restore, each is a violation as before.

**Rejected.** Carrying the first restore's evidence in the summaries: a wrong "never created" makes an empty replica vote, whereas a needless rebuild only copies a new chunk.

**Open.** The rebuild is not always harmless. In seed 28031, another member of such a chunk ran on a copy of its directory, and so could vote only with both others. The chunk stayed unavailable.

**Tests.** Seed 8612 in `failed_seeds.txt`, and `expected_failure_K262_uncreated_replica`.
