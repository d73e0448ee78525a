# K903: a reader that reaches no controller hangs once the writer changes

**Found by** an independent test of the mount's fixes (model-run). **Open.**

**Symptom.** A read-only mount reached every chunkserver, but no controller. After the writer's mount restarted, a read did not return within 20 s. It ends with the link fault. Release 0.3.0 passes the test.

**Cause.** Since K683's fix, a reader asks the leader about each new writer epoch, to learn whether a forced recovery has replaced the journal's history.

**Why it remains.** Without that answer, the reader could return another file's data. No fix was attempted.

**Test.** `test_reader_without_controller_follows_next_writer`, an expected failure.
