# What small writes wait behind

Figures are from 14 reserved cores of a machine that was otherwise busy.

## T2 waits mostly for itself

Half of T2's writes are commits, one at a time for each volume, and the busiest of its 20 volumes has 833 a second. A
queueing model of that load, in which every write takes the same time and nothing else interferes, gives:

| Time of one write, us | 160 | 200 | 226 | 250 | 280 | 320 |
| --- | --- | --- | --- | --- | --- | --- |
| Small-write p99, us | 272 | 357 | 413 | 465 | 532 | 622 |
| p99.9, us | 361 | 492 | 578 | 660 | 768 | 925 |

So a p99 of 0.5 ms needs every write to take about 265 us, against a measured floor of 226. Three runs with two shards had
medians of 257, 307 and 283 us, and a p99 of 578, 778 and 770 us. The model explains about three quarters of that p99, and the
median is the lever. In a profile of T2 the kernel had 53% of the chunkservers' time, and no function of Cleat's over 0.5%.

## Checksums of bulk payloads

The primary, each backup and each read computed the checksum of up to 32 MiB in one step. 91cc37e uses slices of
128 KiB. 1fe715b acknowledges a log batch with one status instead of one for each record. The two were timed together,
in the memory profile with one shard, alternating.

| 4 KiB writes, p99, ms | Before | After |
| --- | --- | --- |
| T8, 128 MiB log | 1.66, 1.73, 1.30 | 0.96, 0.65, 0.83 |
| Beside a 16 MiB writer, 128 MiB log | 25, 19, 14 | 20, 14, 18 |
| The same, 512 MiB log (not alternating) | 27, 17 | 15, 2.6 |
| T9's 40 writes, nothing injected | 1.63, 1.44, 1.37 | 1.76, 1.60, 1.63 |

T8 gains. The 16 MiB writer got 8, 10 and 12 writes/s against 15, 13 and 19 with the small log, and 21 and 19 against
16 and 17 with the large one. The stalls beside it remain, and their cause is not known.

I expected the shared status to help T9, where it saves up to 78 of 80 messages. T9 was 0.1 to 0.3 ms slower in all three runs
instead, perhaps because the slices of its 512 KiB write now interleave with the small writes.

## Other loads

One run of 1.5 s each, on the reference profile with two shards.

| Load | Small-write p99, ms |
| --- | --- |
| T4: 10,000/s on one chunk | 0.79 |
| T4: 20,000/s on one volume | 0.64 |
| T11: one disk at 50 ms, after that server's restart (an earlier run had 1.34) | 0.85 |
