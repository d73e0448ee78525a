# K955: `status --check` passed beside standbys that could not lead

**Found by** an independent test of the operator's tools (model-run). It is a variant of K690.

**How it showed.** One standby was upgraded from 0.3.0, and won an election, which raised the metadata's format. `status --check` passed. After that controller was stopped, none led.

**Cause.** A standby parses the metadata only when it is elected, so one of 0.3.0 reports no error until then.

**Fix.** Each controller reports the format that it writes. The status names each standby whose format is below the leader's, and the check fails.

**Cost.** None.

**Test.** `make test-upgrade` ends by starting a standby of 0.3.0, and waits for that warning.
At first it accepted any "cannot lead" warning, and passed once with the fix disabled. It now needs the whole text, and then times out.
