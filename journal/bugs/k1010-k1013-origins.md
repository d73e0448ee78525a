# K1010 to K1013: Gaps in the origins of unverified blocks

**Found by** an independent test of [V6](k911-k913-unverified-images.md) (model-run).

| Bug | Symptom | Cause | State |
| --- | --- | --- | --- |
| K1010 | A second snapshot kept an outdated hole, and `volume verify` called it identical | A layer has its own copy of each hole, which the digest of its changes omits | Fixed: a snapshot is compared whole while any member has origins, and after a finding in an earlier one |
| K1011 | After one member had caught up by a copy, the cluster was healthy, but the failure of the third stopped all reads. A rolling upgrade sufficed | The two had a common origin until a scrub, which could take a day | Narrowed: that scrub now runs at `copy_rate`, and the chunk is degraded until it ends |
| K1012 | Both backups in turn copied the primary's outdated block, with a healthy cluster before each step | The same, and a copy overwrites without a comparison | Fixed for drains: the primary reports no learner as in sync while its image has origins and all members are in sync, and scrubs the chunk at `copy_rate`. Narrowed for restarts: see below |
| K1013 | Data of 0.2.0 that 0.3.0 had upgraded was served without a comparison | 0.3.0 rewrites the table and stores no mark | Fixed for the file itself. Only image IDs from before 0.2.0 can be equal on two members, and their counter is small. A state entry with such an ID gets origins unless it has a flag that 0.4.0 sets and 0.3.0 ignores. Open for copies: see below |

| Rejected, without being built | Why |
| --- | --- |
| K1011: origins for each copied range | The state entry has no field for them, and the copied ranges are those that a database uses most |
| K1011: serve if the only present peer agrees | That is the wrong answer of K292 |
| K1012: refuse the second copy | The chunk would stay on two members until an operator acts. The tie ends only when a scrub finds all three equal, so an overwrite would not end the refusal |
| K1013: give origins to every replica of 0.3.0 | Every cluster would pay for K1011 |
| K1012: let the lagging member keep its own version of a disputed block, and vote with it | If that member's file is the one that was copied over another's, the two outvote the right version. That turns `corrupt data` into a wrong answer |
| K1012: mark the disputed blocks as damaged in the tables | The members cannot do so at once, and V1 repairs the first two from the third, which may be the outdated one |
| K1013: outvote no member of an image with origins | One replaced file would then make blocks unreadable, and every read would need all three members |

## K1012: copies of unchanged blocks

**Cause.** Four blocks share a `seq` in the table. A write to one made a catch-up copy the other three, although no record had changed them.

**Fix.** While a replica has origins, `BlockChangeTracker` has a bit for each block that has changed since the replica's start, or since its first checkpoint after a rebuild. The other blocks are reported with the `seq` of that moment, so a catch-up omits them.
The receiver keeps its version. One such copy now lets the other two outvote the source, and two leave a tie.

**Cost.** About 400 KiB of memory for a chunk that is wholly rewritten before its first scrub.

**What is left.** The bits are not durable, since the table has no spare one that 0.3.0 would ignore. So the neighbors are still copied if the source has started since the receiver's checkpoint.
A merge of layers can also mark a neighbor as changed. A block that was written partly keeps its bit, so it is copied with any later write of a neighbor too. A rebuild copies every block. The wrong answer needs one of these for each of the two intact members.

## K1012: two attempts that failed

Both were built as prototypes, and each case ran once on real processes. Neither is included.

- **A durable list.** When a scrub finds a tie, it bisects the range, and every member stores the disputed blocks in its state entry. Their reads fail until a checkpoint has overwritten them wholly. The prototype omitted snapshots, clones, and the list's transfer in a copy.
- **Delayed partial writes.** The primary verifies a block with origins before it admits a write of a part of it, as it does for a read. No copy then carries an unverified block because of that write.

A is the primary, and B and C are the backups. The first three cases read the block that is outdated on A.

| Case | Unchanged code | Durable list | Delayed partial writes |
| --- | --- | --- | --- |
| B and C in turn miss a partial write and copy it, with `volume verify` between | **Outdated block** | `corrupt data` | The writes time out. `corrupt data` |
| The same, but C is killed before B returns, so no scrub sees the tie | **Outdated block** | **Outdated block** | The writes time out. `corrupt data` |
| B is rebuilt, and `volume verify` runs. C misses a write of the next block, A and B restart, and C copies | **Outdated block** | `corrupt data` | **Outdated block** |
| C's block is the outdated one. B is rebuilt, `volume verify` finds the tie, and the operator replaces C | The right block | **`corrupt data`, though all three have the right block** | Not run to its end |
| No block is outdated. B catches up by a copy while C is down, and a part of a block is written | Written | Written | **The write times out after 10 s** |

So each leaves a wrong answer, and each adds a failure. The list needs a scrub between the copies, and it defeats the only remedy that keeps the block's contents.
If the replacement of C cleared the list, the loss of an intact C would clear it too. The delay extends K1011 from reads to writes, in upgrades in which no file was ever replaced.
Widening it to all four blocks of a `seq` should cover the third case, but would stall every write that is not aligned to 16 KiB in the fifth. No rule covers two rebuilds: see below.

## What no member can tell apart

A, B and C are the members. Blocks b and n are neighbors that share a `seq`.

| Bug | First history | Second history | Equal in both |
| --- | --- | --- | --- |
| K1011 | A's b is right. B copies it, and C is absent | A's b is outdated. B copies it, and C is absent | Everything on A and B. Only C shows whether a read may return b |
| K1012 | A's b is right. B is lost and rebuilt from A. C is lost before the comparison, and rebuilt | The same, but A's b is outdated | Everything on the three disks. No intact copy is left to differ, and the first history requires the answer |
| K1013 | b was written with X and then Y. A's file is outdated, and 0.3.0 has rebuilt B from A | b was written with Y and then X. C's file is outdated, and 0.3.0 has rebuilt B from A | With a later write of n, A and B have X, and C has Y, all with one `seq`. 0.3.0 stores no source of a copy |

In K1013's second history only C's file is outdated, so a read must return X. In the first, X is the wrong answer. No rule gives both.
Failing the read in both would avoid the wrong answer, but the second history has a single fault, which three replicas must mask. B also has no origins, so A and B would prove nothing without C.
Every read of such a volume would then wait while any member is down, as in each step of a rolling upgrade. If 0.3.0 has rebuilt both B and C, the disks are equal, and no refusal is possible either.

**Cost.** A drain waits for that scrub, and for the overwrite of a block that no vote can decide. One replica of 0.3.0 in 8,192 has a small ID by chance, and is compared once. For data of 0.2.0 or earlier, the first copy of a chunk is followed by a read of the whole chunk on all members, so a rolling restart takes longer. Each of its snapshots is read whole.

**Tests.** `test_second_snapshot_keeps_outdated_hole`, `test_reads_of_upgraded_volume_wait_for_third_member`, `test_two_drains_replace_both_intact_blocks`, and `test_image_that_previous_release_upgraded_serves_stale_data`, on a fixture that 0.3.0 wrote.
For K1012's copies: `test_two_copies_replace_both_intact_blocks[next-block]`, `ImageUpgradeTest.CatchUpCopiesExactlyTheChangedBlocks` and `CatchUpCopiesBlocksThatTheSourceHasCopied`, which all fail without the fix.
`test_copy_of_replaced_image_outvotes_intact_member[lagging]` now requires the right block where it required a tie, and its variant `partial-write` has the tie.
The expected failures are `test_two_copies_replace_both_intact_blocks[partial-write]`, `test_reads_of_uncompared_copy_wait_for_third_member` and `test_copy_by_previous_release_outvotes_intact_member`.
The last has the bytes of its own control with the two versions exchanged.
