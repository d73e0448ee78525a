# The targets at release 0.1.0

The verdicts on commit `30dd2b4` against the targets of that time, and the causes of the misses. The baseline was `341f002`.
[release-figures.md](release-figures.md) has the runs.

## Verdicts

The [whole suite](release-figures.md#the-whole-suite) ran on a busy host, which decides the tails, so this table also gives
[shorter runs](release-figures.md#cleat-alone-on-quieter-hosts) on quieter ones. Targets that name a peer are judged [beside Vitastor](release-figures.md#vitastor).

| # | Measure | Target | Result | Verdict |
| --- | --- | --- | --- | --- |
| T1 | p99 at 6,000 writes/s, memory | 0.35 ms | 0.317 (0.346) | Met |
| T2 | Small writes in the database mix: p99; p99.9 | 0.5; 1 ms | Quiet: 0.64; 1.08. Busy: 2.67; 5.11 | **Missed** |
| T3 | p99 at 6,000 writes/s, disk | 1 ms | Quiet: 3.2. Beside other clusters: 4,330 | **Missed** |
| T4 | Writes/s with a p99 under 1 ms, 8 volumes | 60,000 | Quiet: 40,000. Busy: 25,000 | **Missed** |
| | One volume | 20,000 | Quiet: 30,000. Busy: 20,000 | Met |
| | One chunk | 10,000 | Quiet: 10,000. Busy: 6,000 | Met in three runs of six |
| T5 | p50 at depth 1: memory; disk | Half the peer's | 28%; 47% of Vitastor's | Met; on disk the worst run has 59% |
| T6 | Peak writes/s, memory | 100,000 | Quiet: 81,400. Busy: 68,600 | **Missed** |
| | Disk | 15,000 | Quiet: 15,900. Beside other clusters: 9,090 | Met in three of the six runs alone |
| T7 | Server CPU per write | 75 µs | Quiet: 147. Busy: 176 | **Missed** |
| T8 | 4 KiB p99 beside a bulk writer | 0.5 ms | 0.41 (0.51), with more bandwidth than either peer | Met in two runs of three, and in all quiet ones |
| T9 | Slowest of 40 writes behind a held one | 1 ms | Quiet: 1.08. Busy: 1.33 | **Missed** |
| T10 | Read p50 at depth 1; peak | Half; twice the peer's | 30%; 2.8 times Vitastor's | Met |
| T11 | T2's p99 beside a flooding volume | 1 ms | Quiet: 0.79. Busy: 1.88 | Met on a quiet host only |
| | With one slow disk | 1 ms | Quiet: 0.84. **Over 3 s in three runs of nine** | **Missed** |
| | During a rebuild | 1 ms | Quiet: 0.76. Busy: 1.29 | Met on a quiet host only |
| T12 | Longest stall, primary killed; paused | 0.8 s | 0.505 (0.524); 0.563 (0.565) | Met |
| T14 | Chunkserver memory, 400 chunks and 4 TB | 1 GiB plus caches | 756 MiB (762) with nearly empty chunks | Met as far as measured: **4 TB was never stored** |

[store-design.md](store-design.md#memory-at-4-tb-t14) measures T14 with writes spread over 4 TB.

### Worse than the baseline

| Measure | Cause |
| --- | --- |
| T11 with one slow disk: seconds, where the baseline's worst run had 23 ms | A busy volume that has fallen behind is [paced as a flood](volume-isolation.md#the-second-design-pacing), and cannot catch up. It occurred only on busy hosts |
| T14: 1.46 times | The heap is in huge pages that are never returned, so it stays at the peak of earlier loads. A new server has 96 MiB |
| 512 B reads: 2.2 times | Unknown. 4 KiB reads, which run next, are not slower |
| T3 beside other clusters, and 1 MiB writes over NBD: 1.2 to 1.3 times | The ranges overlap |

## Why targets are missed

[roofline.md](roofline.md) derives the limits from counts and profiles.

| # | Distance from the limit | Cause | Attempts |
| --- | --- | --- | --- |
| T2 | On a quiet host the p50 is 1.2 times the floor. Without reads, batches, large commits and checkpoints the p99 is still 0.5 to 0.58 ms | Of the slowest 1%, 56% wait for their volume's previous commit, 24% queue behind other work and 19% meet a stall. A host that withholds a vCPU adds milliseconds | [small-write-tail](small-write-tail.md), [group-commit](group-commit.md) |
| T3 | 4 to 5 times the p99 of twelve bare logs, which is 0.7 to 0.9 ms | Twelve shards flush one disk. With one shard a server the p99 is 1.3 ms. The seconds beside other clusters are unexplained: they hit both Cleat builds and not Ceph, whose turn is last after all three have prefilled | [store-checkpoint-pacing](store-checkpoint-pacing.md#spreading-a-checkpoint-over-time), [disk-submission](disk-submission.md), [store-design](store-design.md) |
| T4 | At 60,000/s, eight of twelve shards are 85 to 99% busy | CPU per write, then skew: a chunk uses one shard. One stall fails a step of the search | [roofline](roofline.md), [small-write-tail](small-write-tail.md) |
| T6, memory | 81% of the 100,000/s that 119 µs of busy time a write allow | The slowest shard sets the rate | [roofline](roofline.md), [client-throughput](client-throughput.md) |
| T7 | 1.9 times the 77 µs that the kernel and AES-GCM take | Cache misses and polling: it is twelve cores divided by the rate | [roofline](roofline.md), [event-loop-waiting](event-loop-waiting.md) |
| T9 | 4 to 5 times one write | The primary spends 18 µs on each of the 40. They do not wait for the held write | [small-write-tail](small-write-tail.md), [acknowledgment-order](acknowledgment-order.md) |
| T11 | 1.2 to 1.3 times T2 alone on a quiet host | As T2, and the stall above. A restarted server also stalls for 8 ms at the first touch of each huge page | [volume-isolation](volume-isolation.md), [overload](overload.md) |
