# K293: a copy replaces an intact hole with damage

**Found by** an independent test of recorded histories (model-run).

**Symptom.** One table sector was garbled on two members while the third lagged. After its catch-up, a discarded block of that sector gave `corrupt data` on all three.
By the code, one garbled sector and a lost third member do the same.

**Cause.** Since the fix of [K278](k278-garbled-entry-taken-for-hole.md), a hole in such a sector is damage without a checksum, and V3 lets that replace a receiver's hole.

**Fix.** A damaged sector counted as changed after every `seq`, so every catch-up sent it. Its last change is now known from two other places, with no further I/O:

- Each sector has the highest `seq` of the one half a page away, in eight bytes that were always zero. That is exact for any contiguous damage of up to half a page.
- The state entry in the log has up to 16 pairs of an update's number and its highest `seq`, about 60 bytes. A page's generation selects its pair. That survives the whole page, and covers an unreadable one.

The upgrade of [K292](k292-old-images-share-an-id.md) adds both to older pages. After a torn write the bound can be that of the previous version, which is safe: the interrupted update is repeated.

**Rejected.**

| Option | Why |
| --- | --- |
| The receiver keeps its hole | Had the block been written during its absence, only the garbled sector would say so, and a read would return zeros for an acknowledged write |
| The page's highest `seq` in each sector | The first fix. An independent test (model-run) broke it with a write elsewhere in the page, and with all eight sectors garbled |
| The same as a 32-bit float | Inexact above 16.8 million records |
| The sum of the sectors' values, as parity | A torn write mixes two sums, and the difference can then be too low |
| A `seq` for each page in the state entry | Up to 20 KiB more for a full chunk, in each of a checkpoint's log entries |
| A second copy of the table | Doubles the table writes of every checkpoint |

**Limit.** Old updates share a pair, so a page that was written up to about twice the absence before it can still count as changed. That needs both sectors of a pair destroyed
on every current member, which is beyond the guarantee of one destroyed copy. The holes then give an error, never wrong data (K887, the expected failure `changed-all-sectors`).
That cannot be fixed: if the block had been written during the absence and its slot lost with the sectors, all three disks would hold the same bytes, and zeros would be a wrong answer.

**Tests.** `test_copy_replaces_intact_hole_with_damage`, `SeqBoundTest`, `ImageUpgradeTest.CatchUpOmitsDamagedPageOnlyIfItIsUnchanged`.
