# K1171 and K1175: an NBD client's idle connection got `EPERM`

**Found by** an independent test (model-run) of an attempt to fix [K725](k725-paused-nbd-client.md#two-clients-with-one-identity), of which both are regressions. No release had them.

**Symptom.** Over TCP, a connection that had been idle for 5 s could not overwrite what another of the same client had written. That hit a process that had replaced its lost connections (K1171),
and fio with several jobs and `--thinktime`, in 12 of 18 runs (K1175). No data was wrong.

**Cause.** The server took a connection for a separate client if it was its peer's only one at its first write, and was idle while a newer one wrote. A client does not control either condition.

**Fix.** The rule is removed. Limiting it to peers that the server cannot identify would still refuse the same clients on another host.

**Cost.** K725's case of one paused connection behind a shared proxy is open again. The rule had covered only a part of it.

**Tests.** `test_client_overwrites_after_replacing_lost_connections` and `test_fio_job_overwrites_after_pause`.
