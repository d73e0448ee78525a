# K201: an upgrade forgot known damage

**Found by** a review (model-run), as a suspicion.

**Symptom.** Release 0.1.0 reported a block without a good copy. After the upgrade the status was healthy, until a read or a scrub, up to 7 days later. No read gave wrong data.

**Cause.** The earlier releases store no damage and no scrub time. A replica without a scrub time counted as just scrubbed.

**Fix.** A replica with data from an earlier release counts as overdue.

**Cost.** An upgrade starts a scrub of every chunk, at `scrub_rate`. The status lacks a chunk's damage until that reaches it.

**Test.** `test_upgrade_forgets_known_damage`.
