# K284: repeated discards starved the freeing of an earlier one

**Found by** a review of the store's code (model-run), and shown by a unit test.

**Symptom.** Under load, the space of a large discard was not freed while large discards at lower offsets continued.

**Cause.** The range of [deferred punches](k98-large-discard.md) is freed from its start, and each new discard moved that start back.

**Fix.** A pass reaches its end before the next one takes what was deferred meanwhile.

**Cost.** None.

**Test.** `CostTest.RepeatedDiscardsDoNotStarveTheFreeingOfAnEarlierOne`.
