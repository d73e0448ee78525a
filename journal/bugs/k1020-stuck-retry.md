# K1020: after one failed `SEEK_END`, a reader gave `ESTALE` for a file indefinitely

**Found by** an independent test of the mount's fixes (model-run). A regression of [K944's fix](k944-mode-beside-refused-truncations.md).

**Symptom.** `stat` and `open` kept failing after the mount point was reachable again.

**Cause.** The failed call marked the file as awaiting a retry, for which no child is started. Calls that may not reload through their own reply then had no way left.

**Fix.** The mark applies only to a call that can reload that way. Any other starts a child.

**Test.** `test_reader_recovers_after_failed_seek`.
