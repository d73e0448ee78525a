# K24: a light volume starved on a saturated disk

**Found by** the project's [load sweep](load-sweep.md), which lists four earlier attempts.

**How it showed.** With 8 MiB logs and 25 ms disks, a volume got 2 to 5 of its 60 writes/s, and six busy ones about 85 each. It now gets 60, and they get about 68.

**Cause.** One wait for log space put more than 16 of its writes in progress, so it entered the backlog class. That class may not use the log's last part,
and the busy volumes, all in the foreground, kept the log fuller than that.

**Fix.** That part also serves a volume with less than an equal share of the log. Once such a volume has lacked space, those above their share stay out of it for 10 s.

**Not fixed.** 31 of the sweep's 180 seeds still exceed a bound of latency or throughput, so CI keeps its selection. In seed 59 the light volume's p99 before the disturbance is 323 ms, against a bound of 87.

**Cost.** During those 10 s, the commits of a volume above its share wait for log space like its backlog.

**Tests.** `SmallLogTest.LightVolumeKeepsItsShareBesideBusyOnes` and `test_light_volume_starves`.
