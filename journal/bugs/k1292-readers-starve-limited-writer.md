# K1292: under a volume limit, a write waited for 16 s behind the readers

**Found by** the [long outside check](../outside-check.md#release-040) (model-run), once in 163 scenarios.

**How it showed.** `change_limits_during_failover` set a limit of 16 MiB/s and 1,000 requests/s. No fault was active yet. Five writes waited for up to 16.4 s.
The writer had 148 writes outstanding, with 15 MiB, many of them overlapping. It completed nothing for 3.9 s, while the five readers got 17 MiB/s. The first write after that gap had 1.1 MiB.

**Causes.** Three were shown on real processes. The original history was not kept, so which of them acted there is inferred: the first gives the same gap.
With that check's clients and limits, each of the six handles got an equal share, so the shared buckets were not at fault.

| Cause | Shown by | Fix |
| --- | --- | --- |
| A large request is charged after it is sent, and every bulk request of its handle waited for that debt. Small writes that overlapped those waited too | That workload with more large writes: after one of 31 MiB, a write of 433 KiB took 22.5 s, and nothing completed for 3 s | Requests above 8 MiB have their own queues |
| A write that was held for an overlapping one joined the throttle's queue only afterwards, behind later writes. Each write of a series so waited for the whole queue | The unchanged workload: a series of log appends advanced by 5 a second, while its handle completed 155 | A write takes its turn in issue order, and is sent once its dependencies are. `KeepsOrder` is removed |
| A disk's own buckets refill at the limit. Requests that no handle had charged, as after a new limit, left a debt that never fell while readers used the whole limit. Small requests pass such a debt, and large ones are refused | A write of 8 MiB was still refused after 20 s, beside two readers | A handle with a refused request keeps charging its share, which the others then leave unused |

**Measured.** In 45 s of the unchanged workload, the longest write took 6.3 s before the second fix and 1.6 s with it. With 10 ms of network latency, it took 9.5 s and 1.9 s.
With all three fixes, `run_check.py --duration 330 --seed 1 --scenarios change_limits_during_failover --front-ends` passed 24 rounds at a load average of about 100. The longest write took 5.0 s. The long form was not repeated.

**Tests.** `test_limit_starvation.py` has one for each cause, and so has `VolumeLimitsTest`. On the unfixed build, those of the first two causes failed in each run, and that of the third in 5 of 8. The simulator's were not run without the fix.

**Cost.** A handle can exceed a limit by 8 MiB more in each direction. Writes that have had their turn are sent together when their dependency permits, which causes [K1430](k1430-k1431-write-bursts-under-limit.md).
A handle with a refused request uses a share even if the others use other disks. A client of 0.3.0 has none of these fixes.

**What a limit still costs.** A handle gets only its share. A request above 8 MiB waits for the debt of the previous such request: 12 s for 32 MiB at a sixth of 16 MiB/s, and longer if the handle has other requests.
That is the handle's own load beyond its share, which the stall bound excludes, so it is no known issue. The outside check does not exclude it, so two such requests of one client within one scenario would still fail it.

**Rejected.** Refilling a disk's buckets faster than the limit would weaken the bound for modified clients. Ordering the queue by age would still cost each write of a series one turn of all handles.
