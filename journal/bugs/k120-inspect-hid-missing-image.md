# K120: `inspect` omitted a replica whose image was missing

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `cleat inspect --export` exited with status 0 and did not list the replica, although the log held its records.

**Cause.** Recovery deleted such a replica, as in [K43](k43-damaged-record-deleted-replica.md).

**Fix.** That of K43. The replica is listed as damaged, and its export has the logged records and names the missing ranges.

**Cost.** None.

**Tests.** The reproduction `inspect_hides_missing_image`.
