# K24: a light volume starved on a saturated disk

**Found by** the project's [load sweep](../load-sweep.md), which lists four earlier attempts.

**How it showed.** With 8 MiB logs and 25 ms disks, a volume got 2 to 5 of its 60 writes/s, and six busy ones about 85 each. It now gets 60, and they get about 68.

**Cause.** One wait for log space put more than 16 of its writes in progress, so it entered the backlog class. That class may not use the log's last part,
and the busy volumes, all in the foreground, kept the log fuller than that.

**Fix.** That part also serves a volume with less than an equal share of the log. Once such a volume has lacked space, those above their share stay out of it for 10 s.

**The sweep.** 32 of its 180 seeds then failed, and 19 do now.

| Cause | Before | Fix | After |
| --- | --- | --- | --- |
| Foreground writes outran the checkpoints, and the log stayed full | 10 seeds: starved volumes, failovers, two runs that never ended | While checkpoints are an interval late, heavy foreground writes wait in the disk's queue | 3 seeds, at 174 to 232 ms for a bound of 143 |
| A flood took a newly slow network for a queue, and its window collapsed | 5 seeds | A small window probes the path | None |
| [A backlog without headroom started no checkpoint](k223-headroom-starts-no-checkpoint.md) | No bulk write for 3 s | It starts them | No stall |
| Records are read back from the log around a lagging replica | 11 seeds | None | 11 seeds, not all the same, with a p99 of up to 0.8 s |
| Floods of reads, and saturated links | 6 seeds | None | 5 seeds |

**Failed attempts.** Putting a peer's fetches into the disk's queue fixed one of six seeds. A foreground weight of 2 instead of 3 made two of ten seeds exceed a bound before
any disturbance. Waiting until checkpoints are two intervals late left seed 171 with a median of 455 ms.

**Not fixed.** CI runs 22 more seeds, and expects three to fail (`tests/simulation/open_bugs.txt`). Of the first 60, it omits 17, 26, 38 and 56, which are of
the fourth kind. Such seeds pass or fail with unrelated changes: 84 was put back, failed, and is omitted again. Seeds 36 and 50, which CI runs, have each failed in an earlier build.

**Cost.** During those 10 s, the commits of a volume above its share wait for log space like its backlog. While checkpoints are late, a commit beside several volumes' page
writes can wait for a turn of the checkpoints, which is 1 MiB.

**Tests.** `SmallLogTest.LightVolumeKeepsItsShareBesideBusyOnes` and `test_light_volume_starves`.
