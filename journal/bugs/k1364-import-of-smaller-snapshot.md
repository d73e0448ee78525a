# K1364: an import kept its base's data beyond the imported snapshot's size

**Found by** an independent test of the operator's tools (model-run), on real processes.

**How it showed.** An incremental import applied a snapshot of 12 GiB to a base of 18 GiB. The volume kept a page at 15 GiB that its source had discarded, and so did a clone of the imported snapshot once it had grown.

**Cause.** Since [K672](k672-import-limit-and-size.md), a later snapshot can be smaller than its base. An export has changes only up to its own size.

**Fix.** The import discards the range between the two sizes, under its guard, so a cancellation restores it.

**Rejected.** Discarding up to the volume's end. That part is already checked to be empty, and each import into a larger volume would discard it again.

**Cost.** One discard in such an import.

**Test.** `test_import_of_smaller_snapshot_keeps_data_of_base` fails without the fix.
