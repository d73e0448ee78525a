# K129: a copied damage mark overwrote the last good copy

**Found by** an independent test of the fix of [K47](k47-one-bad-block-stopped-copies.md) (model-run).

**How it showed.** One member lagged, one lost its disk, and one bit of a table sector flipped on the third. The lagging member had all
64 blocks of that sector intact and current, and its catch-up marked them as damaged.

**Cause.** A copy sends what may have changed: all blocks of a damaged sector, and all four blocks that share a `seq`. The receiver could
not tell whether its own block was current, so it took the mark.

**Fix.** A damaged block travels with the checksum that it should have, and a receiver whose image or log has matching contents keeps
them. The checksum comes from the source's table. If that sector is garbled or unreadable, it is computed from the block's slot, provided
that exactly one slot is not zeros: a slot that a block has left is punched out.

**Rejected.** Keeping the receiver's block without a match, which could serve old data. Trusting the slots beside a sector of an earlier
generation: they may be rolled back with it. Trusting a checksum without the hash, which [some pages](k46-self-checking-pages.md) all share.

**Cost.** Two more reads of each block of a damaged sector, only in such a copy.

**What remains.** A checksum from the slot alone [proved too little](k169-guessed-checksums.md). For the two rejected cases, see [K138](k138-damage-without-checksum.md). A slot stays unpunched if a crash
follows a copied discard at once. If that block's sector is then garbled, and the only other member left has the discarded contents, it keeps them.

**Tests.** `DamageTest.LaggingMemberKeeps*`.
