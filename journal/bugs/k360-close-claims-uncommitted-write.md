# K360: a close claimed a write that had not committed

**Found by** reading the witness's code. The random seeds rarely close a writer with writes in flight.

**Symptom.** One write reached only the primary, and a later one committed. All members lost power, the writer closed, and the primary stayed down.
The other two had every acknowledged write, but waited for the primary.

**Cause.** The close stored only the highest acknowledged `seq`, which stood for all lower ones.

| Option | Result |
| --- | --- |
| Store only the gap-free prefix | Rejected: a rollback of an acknowledged write above the gap would go unnoticed |
| Store every chunk's runs | Rejected: 24 bytes or more for each of 4,096 chunks, although nearly all have one run |
| Store the gaps beside the highest `seq` | Chosen. An ordinary close has none |

**Limit.** A volume's record holds 1,024 gaps. A further one counts as acknowledged, which can cause this wait but no loss.

**Test.** `ClosedWriterTest`.
