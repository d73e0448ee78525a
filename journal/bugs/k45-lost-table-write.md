# K45: a lost write of a table sector read as zeros

**Found by** an independent test of real processes (model-run).

**How it showed.** One sector of the primary's block table returned to its previous contents, which called a written block a hole. Reads
returned zeros. A drain copied them, and `cleat volume verify` then overwrote the last good copy as the odd one.

**Cause.** Every earlier version of a sector had a valid checksum, and nothing outside the image said which was current.

**Fix.** Each sector carries the generation of its page, which counts the page's writes. The snapshot in the log holds the low byte of
each. A sector of an earlier generation is damage: it is neither read nor copied, and is repaired. The next three generations are accepted too,
because a crash can come between the table's write and the snapshot. The field was reserved and zero, so old images need no migration.

The first version accepted one generation ahead, and always wrote that one. An independent test (model-run) showed the gap, K134: after a crash,
the next write repeated the generation of the interrupted one, so its loss read as zeros again. A write now takes a generation above any
that the page has in the file, and new pages start at one that differs between processes. Three interrupted writes of a page in a row
exhaust that.

An earlier release may already have spread such a loss. So a verification no longer overwrites the odd replica where the other two have
never been written: its data is provably later, and they take it. Elsewhere a block's `seq` is only an upper bound, and proves nothing.

**Rejected.** A checksum of each page in the snapshot: it is four times as large, and an interrupted update leaves a mixture of old and
new sectors. One checksum for many pages: a read would have to load them all. A new image version: log version 4 already keeps earlier
releases away.

**Cost.** The snapshot of a full chunk grows from 800 bytes to 6 KiB, and each checkpoint logs two. A full chunk takes about 25 KiB of
memory. A sector that has missed a multiple of 256 writes, or up to three fewer, is not detected; a lost write misses exactly one.

**Tests.** `DamageTest.LostTableWriteIsNotReadAsZeros`, `DamageTest.TwoReplicasThatLackAWriteDoNotOverwriteTheThird`,
`CorruptionTest.TablePageOf*IsDamage*`.
