# In-order against out-of-order acknowledgment

## Problem

Cleat commits a record whatever lower `seq` values are open (W4). That costs gaps in the logs and a merge
in every failover ([gap-handling.md](gap-handling.md)). This entry measures what it buys.

Commit 8d5e973 acknowledges in order: only a replica's gap-free prefix counts towards a commit. Lanes,
log batches and everything else stay the same. Commit 696d80c removes it.

All figures are from one chunk on the reference profile with one shard, on 14 reserved cores of a machine that
was otherwise busy. Each cell has three alternating runs of 0.6 s, so the p99 values are rough.

## Pages beside batches

A closed loop of 8 and 16 KiB writes, beside 100 Poisson writes a second of 144 KiB to 2 MiB to other ranges.

| Depth | Page p99, out of order, ms | In order | Pages/s, out of order, thousands | In order | Batch p50, out of order, ms | In order |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.65, 0.66, 0.47 | 2.1, 3.2, 2.0 | 3.4, 3.2, 3.7 | 3.7, 2.8, 3.3 | 5.3, 3.6, 3.3 | 2.8, 3.9, 3.1 |
| 4 | 0.95, 0.73, 0.76 | 2.7, 3.0, 6.2 | 10.1, 11.6, 11.3 | 11.1, 11.2, 6.6 | 34, 11, 16 | 3.3, 4.1, 8.0 |
| 16 | 3.2, 1.8, 1.9 | 6.7, 5.8, 12.0 | 14.9, 20.9, 19.7 | 16.9, 20.0, 10.3 | 173, 62, 151 | 14, 10, 13 |
| 64 | 15.3, 21.8, 5.2 | 13.4, 18.0, 24.1 | 13.6, 21.2, 24.5 | 23.4, 18.1, 10.8 | 182, 165, 82 | 12, 15, 16 |

At depths 1 to 16 the median p99 is three to four times lower out of order. At depth 64 the shard is
saturated and the two cannot be told apart. Page throughput is the same within the noise.

The cost falls on the batches, which I had not expected. The event loop gives small requests priority. In
order, the pages stall behind a batch and so leave it the CPU. Out of order they keep the shard busy, and from
depth 4 on the batches queue up.

## One write held for 20 ms

20 writes of 512 KiB a second, each held for 20 ms by the disks, and 800 writes of 4 KiB.

| 4 KiB writes | Out of order, ms | In order, ms |
| --- | --- | --- |
| Poisson, p99 | 0.44, 0.47, 0.43 | 21.2, 20.6, 20.6 |
| Preset `t9`: 40 at the instant of the large one, p99 | 2.7, 3.2, 2.3 | 2.1, 2.4, 2.0 |

**The preset `t9` did not test the order.** Its small writes traveled on their own connection and reached the
primary before the last byte of the large one, so they got the lower `seq` values. It measured how fast 41
requests pass through one client thread and one shard. `out_of_order_test.cc` waits 2 ms before the small
writes, and does test the order. Since 450de5d the preset waits 10 ms.

## A first attempt that showed nothing

One closed-loop stream that mixed 1% of batches into skewed pages had a p99 of 8 ms or more at depths 16 and 64 in
both designs. The batches were on the same hot blocks, so probably the pages waited for overlaps, as they
must in either order.

## Choice

Out of order. The small writes' p99 is the number that matters most.
