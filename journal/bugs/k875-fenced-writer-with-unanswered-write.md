# K875: a fenced writer omitted its unanswered write

**Found by** an independent test of the fix of [K320](k320-read-write-disappears.md) (model-run).

**How it showed.** A write committed without a reply, and a reader read it. Another writer's open fenced its writer, and was killed. The first writer closed, one member was rolled back in place, and the same reader then got the older page.

**Cause.** The failure of a handle destroys its chunk writers, so the close found no unanswered write. The merge aborted the killed open, and took the close for a complete witness.

**Fix.** At any failure, the handle notes each chunk with an incomplete write that was ever sent, including one that is held or refused since. Its close is then marked as incomplete.
The same fault needed no close: a fenced writer that stayed open answered as a witness, although it repeats nothing. At first it no longer answered for those chunks.

**Second fix.** That silence deadlocked a takeover: the successor's fence waited for the merge, and the merge for the fenced writer. Two of 1,059 simulator seeds met it, and were excused. A fenced writer now keeps its unanswered writes, and
[repeats them](k320-read-write-disappears.md) when a merge asks. That is safe, because they equal delayed copies: a successor whose open has completed is the witness instead, and its fence refuses them.

**Cost.** The handle keeps those payloads until its close. A close with one makes its chunk wait as after a writer's death, until another writer opens. A client of 0.3.0 still has the bug.

**Tests.** `FencedWriterRepeatsTheWriteThatARollbackHasRemoved`, and `test_close_of_fenced_writer_hides_unanswered_write`, with real processes, in which the writer closes or stays open.
