# K910: After a snapshot, a bulk write through a relay never completed

**Found by** an independent test of the data path's fixes (model-run). It is a regression of K753's fix.

**Cause.** A bulk write that is refused for its snapshot ID is repeated without its payload. A primary that has not kept the payload refuses that as invalid, and the client then sends it whole.
A relay turned that refusal into "unavailable", so the client repeated the empty request for ever.

**Fix.** The relay passes `kInvalidArgument` unchanged.

| Rejected | Why |
| --- | --- |
| Omit the payload in one attempt only | The call has the lane and the window of a small request, which its next attempt would keep |

**What remains.** A relay of 0.3.0 still hides that refusal, as it hides the new snapshot ID (K752).

**Cost.** None.

**Test.** `test_relayed_write_repeats_without_payload_for_ever`, in two variants.
