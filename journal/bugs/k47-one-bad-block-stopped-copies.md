# K47: one block with no good copy stopped every copy of its chunk

**Found by** independent tests of real processes (model-run).

**How it showed.** A rebuild or a forced recovery never finished, so the chunk stayed degraded or unavailable, and the block could not
even be overwritten. A read of it ended an epoch twice a second. `cleat inspect --export` deleted its output.

**Cause.** A copy failed at a damaged block, and the transfer format could not mark one. A repair that could not reach a member looked
like a failure of the primary's disk.

**Fix.** A transfer can mark blocks as damaged, and a fetch can carry a record without its payload. The primary does that only when no
good copy is within reach (V3), for which the controller tells it which members are lost. A repair goes on past a block that it cannot
repair. A read that only an absent member could serve waits, and ends no epoch. An export keeps the intact bytes and lists the others.

**Rejected.** Always copying the damage. A lagging member could then start from a damaged one while the third is merely down. That third
member would return to a later epoch, and would have to replace its good copy with the damage.

**Cost.** In that case the chunk stays unavailable until the third node returns or is removed. A node of an earlier release refuses a
transfer with marks, so its copy waits for its upgrade.

**What remains.** If an operator removes the member that has the only good copy, or its replica is reported lost, the block
is lost. The first version of this fix could also [overwrite a good copy](k129-damage-mark-overwrote-good-block.md).

**Tests.** `DamageTest.*StopsNo*`, `DamageTest.DamageIsNotCopiedWhileAnAbsentMemberHasTheBlock`,
`test_export_keeps_the_intact_blocks_of_a_damaged_replica`.
