# K1001: a fence's acknowledgment did not cover its predecessor's writes

**Found by** a reading of the sequencer (model-run), and shown in a unit test.

**How it showed.** A marker was uncommitted, a later write was acknowledged, and a new writer's fence committed. Its acknowledgment named only the fence and the prefix before the marker.

**Cause.** A new writer is the witness for its predecessors, because the prefix in that acknowledgment covers their writes. The fence waited for uncommitted writes, but not for markers. A merge that lacked the write after a rollback could then pass.

**Fix.** A fence waits for every uncommitted record.

**Cost.** An open can wait for one marker's commit.

**Test.** `SequencerTest.AcknowledgmentOfAFenceCoversTheWritesAfterAMarker`.
