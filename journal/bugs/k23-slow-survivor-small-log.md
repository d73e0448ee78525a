# K23: a write starved beside a slow survivor with a small log

**Found by** the project's simulator. Its seeds with a slow survivor had been given a 32 MiB log. Those with disks of 20 and 50 ms have their 1 or 2 MiB again.
Those with 200 ms keep 32 MiB: with the small logs, 8 of 2,000 seeds with single faults still exceed the simulator's bound of 3 s.
CI runs that case as an expected failure (`--faults slowest_survivor`).

**How it showed.** With 4 MiB logs, eight busy volumes and a 200 ms disk in the only quorum, a write of 1 MiB waited for 35 to 52 s. It now waited for 4.4 s in one run.

| Cause | Fix |
| --- | --- |
| On a slow disk an idle marker was due after every superblock, so copy-forward never ran. A full ring of dead entries waited for a checkpoint | Superblocks and copy-forward take turns |
| Small records took all the space that was freed | Chunks get it in the order of their first refusal |
| A primary released its epoch after 3 s, although the log served other chunks. Each new epoch added work | For 10 s, that counts as progress |
| Emptying the log for each large record took about 5 s | A slow follower writes it, and any record that finds the ring full, to an overflow file, as in [K25](k25-catch-up-small-log.md) |

**Failed attempts.** A claim for the largest record alone left 43 s. With the second and third fixes, the scenario still exceeded 15 s. Letting log writes skip
the disk's queue after 250 ms changed nothing, because they never waited there.

**Cost.** A primary that another member could replace with less delay may keep its epoch for up to 13 s instead of 3.

**With 32 MiB.** Seed 31772 of commit 1d2cdb5 exceeds the bound too. The slow follower fetched its one missing record at once, but had not started the epoch 3 s later, so the primary
released it. Writes resumed after 5.4 s, within that seed's lease + 5 s of 7 s.
A trace at e086c5d shows the follower reporting a copy right after that fetch, and sending no `kBeginCopy` in the next 1.9 s. By the code, its log had no room for the record, so `ObtainRecords` chose
a copy, which first checkpoints the follower's 261 records on a 200 ms disk. Staging so few records in an overflow file should avoid that, and has not been tried.

**Tests.** `SmallLogTest.LargestWritesCompleteBesideSlowSurvivor` and `test_slow_survivor_starves_write`.
