# K293: a copy replaces an intact hole with damage

**Found by** an independent test of recorded histories (model-run).

**Symptom.** One table sector was garbled on two members while the third lagged. After its catch-up, a discarded block of that sector gave `corrupt data` on all three.
By the code, one garbled sector and a lost third member do the same.

**Cause.** Since the fix of [K278](k278-garbled-entry-taken-for-hole.md), a hole in such a sector is damage without a checksum, and V3 lets that replace a receiver's hole.

**Fix.** A damaged sector counted as changed after every `seq`, so every catch-up sent it. Each sector now has the highest `seq` of its page, in eight
bytes that were always zero. A damaged sector takes it from the intact ones. That adds no I/O. The upgrade of [K292](k292-old-images-share-an-id.md) adds it to older pages.
After a torn write the bound can be that of the previous version, which is safe: the interrupted update is repeated.

A prototype stored a 32-bit float, to keep the format version. K292 raises it anyway, and a float is inexact above 16.8 million records.

**Open.** If the page changed while the member lagged, or all eight sectors are damaged, nothing proves that the hole is current. The block then gives an error.
An independent test (model-run) showed both, and the variants `changed-page` and `all-sectors` are expected to fail.

The receiver cannot just keep its hole. Had the block been written during its absence, only the garbled sector would say so, and a read would return zeros for an acknowledged write.
A bound for each sector, stored in the other seven, would narrow `changed-page` from 2 MiB to 256 KiB, and needs another page layout. It does nothing for `all-sectors`,
which needs the `seq` values outside the page. Neither was built.

**Tests.** `test_copy_replaces_intact_hole_with_damage`, `ImageUpgradeTest.CatchUpOmitsDamagedSectorOnlyIfItsPageIsUnchanged`.
