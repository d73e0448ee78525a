# K903: a reader that reaches no controller hangs once the writer changes

**Found by** an independent test of the mount's fixes (model-run). **Open.**

**Symptom.** A read-only mount reached every chunkserver, but no controller. After the writer's mount restarted, a read did not return within 20 s. It ends with the link fault. Release 0.3.0 passes the test.

**Cause.** Since K683's fix, a reader asks the leader about each new writer epoch, to learn whether a forced recovery has replaced the journal's history.

**A fix that was undone (K1021, K1023).** Without an answer in 2 s, the reader read its journal again, and continued if that still had every entry that it had applied.
An independent test (model-run) showed a wrong answer: overwrites are not journaled, so a forced recovery that lost only one left the reader running, and it returned older data than before. It also still hung if the writer changed twice within 2 s.

**Two further designs were worked out, and not built.** Each changes a protocol or a format to end a wait that needs a link fault of one host, and a mistake in either gives K1021's wrong answer again.

| Design | Obstacle |
| --- | --- |
| The first chunk's replies carry its initial writer epoch, which each forced recovery raises | The reply's layout belongs to transport 2. The primary learns that epoch from its assignment, and the new writer's epoch from the fence. Nothing was found that orders the two if only another chunk was recovered, so a reply could have the new writer and the old value |
| Each writer stores the volume's ID, its own epoch and the recovery's epoch in an unused sector, and a reader accepts that for the epochs up to the writer's | It extends file system format 2, and each open needs a write, also on full disks. The wait remains after a failed open, a writer of 0.3.0, or one that uses no file system |

**Tests.** `test_reader_without_controller_follows_next_writer` is an expected failure. `test_forced_recovery_fences_reader_without_controller` fails with the undone fix.
