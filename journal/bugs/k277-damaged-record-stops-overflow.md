# K277: A damaged record stopped a partial replica's overflow

**Found by** an independent test of disk faults (model-run).

**Symptom.** One bit flipped in a logged payload of a running partial replica. Its log filled, and writes waited 52 s for the rest of the copy.

**Cause.** A spill skipped only the records that a recovery or a copy-forward had marked as damaged. Any other failed its read, and with it every attempt.

**Fix.** A spill also skips a record whose read has found damage, and is repeated at once after that find. The record stays in the log.
A mere read error skips nothing, because it may pass, and a skipped record holds log space until the copy ends.

**Test.** `FloorTest.RecordThatIsDamagedWhileRunningDoesNotKeepOthersInTheLog`.
