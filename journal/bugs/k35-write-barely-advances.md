# K35: a write that barely advanced kept its primary

**Found by** an independent test of degraded links (model-run).

**Symptom.** One node lost 25 to 50% of its large packets, and writes of 256 KiB waited for up to 50 s.

**Cause.** Since [K86](k86-slow-requests.md), 16 KiB in 2 s counted as progress, without a limit.

**Fix.** A writer reports its primary once the connection needs over 4 s for 256 KiB, plus 0.5 s for each MiB of the write. As for a held write, the timeout doubles
until there is an answer, so a write on a slow link still completes.

**Alternating epochs.** Most writes now wait about 4 s. In one of eight runs the epochs then alternated between the lossy node and another for 20 s, because each recovery needed its records.
That was [K227](k227-lossy-former-primary.md). With its fix removed, 3 of 32 runs waited for 20 to 25 s and reached epochs 5 to 8. With it, none of 224 runs exceeded 15 s.

**No bound was shown to break.** At a loss of 25 to 30%, the client's transfer and the primary's can each be slow without reaching their timeouts, and nothing bounds the sum. The longest wait in
those runs was 13.7 s, and one of 13.0 s had no handover. No shorter timeout was tried: it would cause handovers on links that are merely slow.
In the simulator, 400 pairs of constant rates for the two transfers, from 2 to 40 ms for each KiB, gave at most 7.1 s. So the tests at 25 and 30%, which were allowed to fail,
then had to pass, and K35 was closed.

**Cost.** A writer whose connection has under 64 KiB/s causes two handovers of a chunk in 5 minutes, and repeats some transfers.

**Tests.** `ProgressTest.WriteThatBarelyAdvancesIsReportedAndContinues`, `LossyPrimaryTest` and `test_node_that_loses_large_packets_stalls_chunks`.

**Later.** One run at 30% waited for 18.5 s on a busy machine. The [detection of slow nodes](../slow-nodes.md) was added after that, and counts probes that time out. All four
variants then passed in three runs each, which does not prove a bound.

**Reopened.** More runs, on a busy machine, showed that the limit of 15 s does not hold. These are the longest waits of each run, in seconds.

| Loss | Build | Runs over 15 s | Waits |
| --- | --- | --- | --- |
| 25% | 3377a1e7 | 3 of 9 | 8.7 to 17.4 |
| 25% | f416d67c | 2 of 9 | 6.6 to 17.7 |
| 30% | f416d67c | 0 of 12 | 4.3 to 15.0 |
| 40% | f416d67c | 0 of 6 | 4.3 |

No node was judged slow in the 18 runs at 25%. The likely reason is that a probe is a small packet, on another connection than the writes. Wrong guess: that the
[rule for a cluster that is short of CPU](../slow-nodes.md#all-nodes-short-of-cpu-k491) had caused the first failures, which were seen on two shared cores.
The variants at 25 and 30% are now intermittent expected failures, with the same limit and workload. A probe of several segments would let the detector see such a link, and was not built.

**Fixed.** The timeouts could not tell a lossy link from a slow one, so each had to be long, and they added up. The kernel can: `TCP_INFO` shows whether a connection is recovering from a retransmission timeout.

- A primary gives way after 1 s, instead of 5 s, if its connections to both backups are in that state.
- A probe counts as 200 ms while a lane of large messages to its peer is in that state. The slow-node detector can then move all primaries, including those whose writes have not arrived yet.

Larger probes were rejected: on a link that loses every large packet, they would block the lane of seals and commits.

On a busy machine, ten runs at 25% waited for 4.3 to 18.3 s before, and for 4.3 to 5.6 s afterwards. Ten at 30% then waited for 4.3 to 6.4 s. All four variants must pass again. The simulator has no TCP, so only they test it.

**Cost.** Up to 30 `getsockopt` and 30 `ioctl` calls a second for each peer of a shard, and at most 300 of each in all. A link whose congestion causes TCP timeouts counts as lossy.
