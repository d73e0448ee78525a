# K725: a resumed, fenced mount gave stale attributes

**Found by** an independent test of earlier leads (model-run), which paused the mount at the start of the system call that sends a reply.

**Symptom.** An `fstat` that started after the successor had extended the file returned the old size, in 6 of 6 trials.

**Cause.** The mount gave the kernel the rest of its lease as a timeout. FUSE timeouts are relative, and start when the caller applies the reply. The mount invalidated a late reply, but the caller could run first.
A preempted caller or a suspended machine extended the lease in the same way.

**Fix.** Attributes have a timeout of zero, so the mount checks its lease for each use. Names keep a timeout, because the kernel asks for the directory's attributes before it uses one.

| Rejected, not built | Why |
| --- | --- |
| Checking the lease again after the reply is built | A pause can start after any check |
| A timeout in memory that a kernel timer clears, as through an AIO ring | It would cover a pause of the mount, but not a preempted caller or a suspension |
| A deadline in the guard | `lseek` has no security hook |

**Cost.** High for PostgreSQL, which calls `lseek(SEEK_END)` when it plans a query. The kernel holds the inode's lock during that request, so backends queue behind a preempted one.
Three alternating runs of pgbench, with 4 clients and scale 4, for 2 to 4 s each, on a development cluster on tmpfs. **The machine was busy**, with a load of 70 to 85 on 32 cores. An idle one was not measured.

| Measure | 0.3.0 | With this release's fixes of the mount |
| --- | --- | --- |
| Select-only transactions/s | 38,014; 17,536; 8,121 | 3,372; 2,365; 3,572 |
| The same with prepared statements | 126,382; 126,850; 127,214 | 83,085; 94,425; 87,485 |
| TPC-B-like | 978; 1,123; 980 | 634; 789; 869 |
| Median `SEEK_END` in us | 0.7; 0.3; 0.7 | 61.3; 5.2; 7.9 |

**Test.** `test_resumed_mount_returns_stale_attributes`.
