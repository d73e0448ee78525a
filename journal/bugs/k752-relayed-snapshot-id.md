# K752: After a snapshot, a writer that used a relay never completed another write

**Found by** an independent test of the block API (model-run). The write timed out after 70 s, while the status was healthy.

**Cause.** An open writer learns a new snapshot ID only from a primary's refusal (X5). A relay passes a fixed list of errors, and turned this one into "unavailable".

**Fix.** The relay passes that refusal unchanged, for writes, discards and fences. The primary's other final answers were compared with the list, and are on it.

| Rejected | Why |
| --- | --- |
| Translate only routing errors | The relay's own failures, such as a refused credential or transport version, would then end the client's handle |

**Cost.** None.

**Test.** `test_relayed_writer_continues_after_snapshot`, in two variants.
