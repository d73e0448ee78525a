# K651: a merge without any witness waits for an operator (open)

**Found by** a model-run audit. It is the price of K2's fix, and breaks the stall bound.

**How it shows.** Member A is down, B has crashed and restarted, C is behind, and the writer died with the volume open. The chunk waits until A returns, or an operator gives it up.

**Why no rule ends it.** Start from any state in which C is unreachable, and take two histories.

1. The writer sends a write. A and B log it, and the writer gets its acknowledgment. Before any further message, A, B and the writer lose power. B's disk returns to its state before the write.
2. The same machines lose power just before that write.

Then B and C start. Their disks, etcd and the controllers' memory are the same in both histories, and A and the writer are silent in both. So any rule acts alike in both. Each has at most one destroyed
copy, so the guarantees cover both. A rule that serves within a bound returns old data in the first. A rule that is right in the first waits in the second. No timeout, mark on B's disk or
checksum helps, since the rollback restores all of B's bytes.

The histories differ for the survivors only if the acknowledgment first waits for a third place: C, or etcd. Then a write would wait for the slowest member, and while one is down, for an etcd transaction,
and it could not complete without a leader. Recording only "this chunk is being written" does not suffice: under load it is true in both histories. That trades the brief's quorum
commit for this wait, and was not built. A right answer outranks the bound, so the wait stays.

If A is damaged instead, the first history has two destroyed copies, which the guarantees do not cover. The chunk waits there too, by choice ([K641](k641-damaged-holder-ends-the-wait.md)).

**What was narrowed.** The wait needs all of these: only two members answer; one is unconfirmed; neither is the last primary's process; and a writer whose open completed has neither reported nor closed. K647 to K650 removed
waits outside these conditions. Evidence is also missing after a close with an unanswered write (K320), after a restore until a writer has written, and beside a known copy (`src/replication/README.md`).

**Tests.** `WitnessTest.DISABLED_DeadWriterDelaysNoFailover` is the second history, and is expected to fail. `FencedWriterIsNoWitnessForItsDeadSuccessor` and `NewWriterIsNoWitnessForItsDeadPredecessor` are
the first. The model's `MERGE_WITHOUT_WITNESS` shows the loss.

**An independent review of this argument (model-run)** found that it holds only for a dead writer beside a member that is down. It does not cover a writer that closed or was fenced with an
unanswered write, which had the payload, nor a damaged member, a restore or a copied directory. Those waits have fixes left to try. The review also found the simulator's excuse for the fenced writer too wide:
it accepts any error on any chunk, and should open a new writer first instead.

**The argument is narrower than the wait.** A later independent test (model-run) showed it on real processes with A killed 45 s earlier, every write since acknowledged by B and C, and only B's process restarted. No history then has a write on A alone beside B.
`test_chunk_waits_for_member_that_exited_earlier` is the expected failure.

**An attempt in the model.** A copy of `spec/rollback.pml` let the leader hear of A's exit (L6), and kept A silent until it registered again. It then allowed a merge of B and C without a writer under three rules:

| A has exited, has not registered since, and | Result |
| --- | --- |
| Nothing else | Loses an acknowledged write: A and B may have committed it just before the exit |
| Two epochs have been granted since | The same, if nobody has started them |
| B or C has started a later epoch than that of the exit | No violation in 6,559,123 states |

The third rule is safe, but it was not built. It ends this wait only if the leader changes the epoch of every chunk of a node whose process exits, at once, while those chunks have two members.
That adds a transaction and a merge for each chunk to every crash and restart of a backup, and the knowledge ends with the leader. A power loss gives no exit report at all.

Two other designs were not tried. The primary could tell C that it has stopped counting A, and count A again only once C has confirmed that. C would then be a witness like the last primary, but A's return would need C or a new epoch.
Or B could keep its log position in shared memory, which survives the crash of a process and no rollback changes.

**The other waits.** The simulator no longer has that excuse.

| Wait | Result |
| --- | --- |
| A close with an unanswered write | Narrowed from every chunk of the volume to the chunks with such a write. For those, the two histories are "committed, read and rolled back" and "never arrived". They differ only if the close stores the payloads, which can be far larger than a transaction of etcd. Not built |
| A fenced writer with one | Removed while it stays open: it [repeats the write](k875-fenced-writer-with-unanswered-write.md) |
| A cancelled write with an unanswered attempt | Removed, unless the merged logs have a gap: the writer [repeats it](k1250-cancelled-write-ends-witness.md) |
| A gap before a snapshot's cut, with an unanswered write | Added, because the snapshot [could lack a write that was read](k1211-k1212-repeated-writes-and-snapshots.md) |
| After a restore | The two histories differ in a writer that opened after the backup, wrote and died. The restored record does not list it, so this is the dead writer's case |
| A copied directory | Since K320's fix, a running writer would suffice for the writes. A copy can also lack markers that the leader has not heard of, and is far likelier than a rollback in place. Not attempted |
| A damaged member | Kept by choice, as above |

**In the simulator.** With the fix of [K1292](k1292-readers-starve-limited-writer.md), which moves the seeds that set a limit, seed 78 of `--faults snapshots` reached the case of a cut.
Only the primary had records 59 to 62, the last of them a cut. It crashed with one backup, and was then cut off. The merge waited for it, as `GapBeforeTheCutNeedsTheThirdMember` requires.
The simulator's check with one impaired node demanded progress even then. Its first replacement accepted any timeout once any merge had refused for this reason, and so left the other chunks unchecked. An independent review (model-run) found that.
It now excludes only the chunks whose primaries still report that they lack records, and only if no merge had another cause for that report. It checks all others with the node impaired, and every chunk after its return.
The first replacement also did not restart a node that had been killed, as seed 3669 showed. Of the seeds 201 to 4,200, two excluded a chunk.
The primary's refusal is still the evidence that the cut has passed the write. Fixed cases such as `RepeatedWritePrecedesTheCut` check that it is not refused without cause.
