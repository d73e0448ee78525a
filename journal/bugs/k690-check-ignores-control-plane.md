# K690: a rolling restart passed `status --check` while it took the control plane down

**Found by** an independent test of the status and the runbook (model-run).

**Symptom.** Each restarted controller could not reach etcd, or an etcd member did not return. The check succeeded, and the next restart stopped all writes.

**Cause.** The faults of controllers and etcd members were warnings, and the exit status depended only on the chunks.

**Fix.** `--check` also fails while a configured controller does not answer, cannot lead, serves another cluster, or cannot use one of its etcd members. The runbook names that gate for restarts of etcd too.
The field `healthy` and its metric still describe the chunks, since a leader does not know the standbys' addresses.

**Cost.** A script that waits for `--check` beside a stopped controller must read `healthy` from `--json` instead.

**Tests.** `test_check_passes_while_restarts_take_the_control_plane_down` and `test_status_names_failures_and_remedies`.
