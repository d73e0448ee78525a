# K903: a reader that reaches no controller hangs once the writer changes

**Found by** an independent test of the mount's fixes (model-run).

**Symptom.** A read-only mount reached every chunkserver, but no controller. After the writer's mount restarted, a read did not return within 20 s. It ends with the link fault. Release 0.3.0 passes the test.

**Cause.** Since K683's fix, a reader asks the leader about each new writer epoch, to learn whether a forced recovery has replaced the journal's history.

**Fix.** That answer matters only if the volume's journal has lost an entry that the reader has applied. So the reader keeps a hash of the headers of its generation's entries.
If no controller answers in 2 s, it reads them again. With an equal hash, it has the metadata that a new mount would load, and continues. It keeps asking in the background, so a forced recovery still ends it later.

| Rejected, not built | Why |
| --- | --- |
| Comparing only the last entry | A forced merge can lose an earlier one |
| A CRC32C of the region | Each entry holds its own CRC32C, so two entries of one length can give the same result |

**Cost.** Without a controller, calls wait 2 s and for one read of the journal after each change of the writer. The metadata is in memory twice meanwhile.

**Left.** The reader waits for a controller if the hash differs, if it is two or more dumps behind, or if the writer changes while it loads a dump.

**Tests.** `MountTest.ReaderWithoutControllerFollowsNextWriter`, `ReaderWithoutControllerFollowsNoOtherHistory` and `test_reader_without_controller_follows_next_writer`.
