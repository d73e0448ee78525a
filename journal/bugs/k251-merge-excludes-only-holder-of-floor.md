# K251: A merge leaves out the only holder of a floor

**Found by** an independent test of the fixes of K138, K171 and K183 (model-run).

**Symptom.** After V4, the third member returned undetectably rolled back by one write. The chunk stopped, with no data lost.

**Cause.** The merge takes a floor for proof that both other members hold the log through it. The damaged primary passes on no damage while both answer.

**Fix.** Beside a partial backup, the other one has held the log through `complete_seq`. If its status shows less, it was rolled back.
The primary then keeps its epoch, lets the partial backup start with its floor, and passes on damage that replaces nothing, as for an absent member.
It offers no floor, since that would give two members a gap. No merge rule changes.

**A second wait.** If each backup lacked one of the damaged blocks, neither completed its copy, so neither became the source of a repair. [V7](k279-full-member-with-last-good-copy.md) now takes each block from the member that has it.

**Rejected.** Letting the rolled-back member give up its outdated block would repair all. But if the partial member has logged only a part of that block, the outdated one has the last copy of the rest.
Serving after some failed recoveries, without evidence, would also end those that need several epochs to succeed.

**Tests.** `test_merge_excludes_only_holder_of_floor` and `DamagedPrimaryTest`, with `RolledBackAndPartialMembersRepairAll` for that wait.
