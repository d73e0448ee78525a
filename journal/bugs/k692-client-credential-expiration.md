# K692: nothing warned before a database's credential expired

**Found by** an independent test of the status and the runbook (model-run).

**Symptom.** A writer's requests timed out after its credential had expired. The status had been healthy and without a warning throughout.

**Cause.** The status knew the certificates of the daemons, etcd and the administrator, but not those of clients.

**Fix.** Each open handle's periodic report has the expirations of its credential and its authority. The status warns 30 days ahead, and names the volume.

**Rejected.** Taking the time from the connection's handshake, which would also cover clients of 0.3.0. The reported time is that of the present files, as for a chunkserver, so the warning ends with a renewal.

**Limit.** Clients of 0.3.0 report nothing, and neither does a credential that no open handle uses.

**Cost.** Two integers in each report.

**Test.** `test_status_does_not_warn_of_expiring_writer`.
