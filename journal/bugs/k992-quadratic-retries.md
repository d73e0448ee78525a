# K992: each commit retried every waiting request

**Found by** reading the code (model-run). It was not shown on real processes.

**Cause.** `Sequencer::MarkDurable` made a whole pass over the chunk's waiting requests, so a chain of n dependent requests took n² steps on the shard's thread.

**Fix.** With over 256 waiting, a commit retries the oldest 128 and the newest 128.

**Cost.** A request between those waits for the primary's poll, for up to 10 ms.

**Test.** `SequencerTest.CommitRetriesBothEndsOfALongQueue`. With the whole pass restored it fails: one commit retries 2,000 requests.
