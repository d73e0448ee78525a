# K649: waiting merges saturated their shard (narrowed, still open)

**Found by** an independent test of storms (model-run).

**How it showed.** Beside 61,440 chunks that waited for a witness, a volume with a running writer stalled for up to 39 s.

**Cause.** Each waiting chunk had three timers of 10 ms: for the seal of the dead member, for the witness, and for the primary's poll. It also gave up its epoch every few seconds, which cost a transaction.

**Fix.** The wait wakes on a reply or a report. Seals of a member that answers no ping wait for one call that all chunks share, and other retries back off to 1 s. The primary polls every 200 ms, and keeps its epoch
while the member is silent. New epochs had also let the other member try, so the leader now asks for a handover if only that one reaches the third.

**Cost.** A waiting chunk still has that poll, and an entry in each heartbeat.

**What remained.** On a machine with a load average near 100 on 32 cores, the test passed four times, and then stalled twice, for 34.9 and 16.0 s. In the first of those, thousands of chunks released their first epoch with
"recovery makes no progress". The likely cause is the first round of seals, grants and reports of all chunks at once, which has no order or limit. That was not profiled.

**Second fix.** A shard runs at most 256 recoveries of idle chunks, each of which holds its turn for at most 250 ms. A request starts its chunk's recovery at once. With both chunkservers and three busy loops on one core,
the write waited for 36.7 s before (one run), and for 12.1 and 12.4 s afterwards, with no epoch beyond the first of each chunk. If recoveries stall, idle chunks now begin theirs at 1,000 a second on each shard.

**What remains.** At load averages of 110 to 230 on 32 cores, ten runs waited for 4.4 to 16.4 s, and one exceeded 15 s. So the test stays intermittent. That time includes the nodes' start with 61,440 replicas, and the leader's grants, which have no priority for chunks with requests.

**Tests.** `WitnessTest.WaitingMergeKeepsItsEpochAndSendsNoSeals` and `MemberThatReachesTheThirdOneTakesTheMerge`, and `test_waiting_merges_starve_other_volume` with real processes.
