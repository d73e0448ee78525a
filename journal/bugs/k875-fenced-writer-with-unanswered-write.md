# K875: a fenced writer omitted its unanswered write

**Found by** an independent test of the fix of [K320](k320-read-write-disappears.md) (model-run).

**How it showed.** A write committed without a reply, and a reader read it. Another writer's open fenced its writer, and was killed. The first writer closed, one member was rolled back in place, and the same reader then got the older page.

**Cause.** The failure of a handle destroys its chunk writers, so the close found no unanswered write. The merge aborted the killed open, and took the close for a complete witness.

**Fix.** At any failure, the handle notes each chunk with an incomplete write that was ever sent, including one that is held or refused since. Its close is then marked as incomplete.
The same fault needed no close: a fenced writer that stayed open answered as a witness, although it repeats nothing. It now does not answer for those chunks.

**Cost.** If the successor's open never completes, such a chunk waits as after a writer's death, until another writer opens. Two of 1,059 simulator seeds met that wait in the progress check with one node impaired, which excused this case at first. That weakened the check, so the simulator now opens a new writer before it impairs the node, and excuses nothing. A client of 0.3.0 still has the bug, as part of K320.

**Tests.** `test_close_of_fenced_writer_hides_unanswered_write`, with real processes, in which the writer closes or stays open.
