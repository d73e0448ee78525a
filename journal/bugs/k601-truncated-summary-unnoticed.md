# K601: A truncation within a layer's summary went unnoticed until a restart

**Found by** the simulator: 2 of 300 seeds of `--faults snapshots,truncate_file`.

**Cause.** The periodic check compared a file's size with that of an image without summary slots. A running node has the summaries in memory, so it served correctly, and the chunk counted as healthy.
The replica was lost only at the next start.

**Fix.** Each image knows the size that it has given its file, with the slots and the stored summary.

**Not detected until a restart.** A flipped bit in a stored summary.

**Test.** `LayerTest.TruncationWithinTheSummaryIsFoundWithoutARestart`.
