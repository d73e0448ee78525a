# K532, K535: a restore lost a snapshot's size, and an import's guard

**Symptom.** A snapshot that a metadata restore listed as `recovered-ID` had the volume's present size (K532). The guard of an unfinished
import came back under such a name, or was deleted by a forced recovery, so clients could open the partly imported volume (K535). A reader that was already open could read it too (K610),
and `snapshot delete` removed the guard (K611), which it now refuses.

**Cause.** The chunks knew only which snapshot IDs were live.

**Options.**

| Option | Result |
| --- | --- |
| Encode the size in the ID | 40 TiB in sectors takes 37 bits, and the rest cannot hold the leader's term |
| Log the size with the cut | A resize may change the size of a pending snapshot, so a restore could find a size that was never final |
| Log sizes only at a resize | A resize would need every chunk |
| Make opens of a restored volume wait for its chunks | One lost chunk would block the rescue of the others, and nodes of 0.2.0 never answer |
| **Log a description once the snapshot is complete, and let chunks refuse** | Chosen |

**Fix.** Rules X11 and X12. An open of a restored volume also starts the round that finds the guard, so that later opens get a clear error.
A chunk that the import's own resize adds gets the guard with its first markers, a moment after it can take writes.

**Left.** K612: a list of snapshots now waits for a pending guard, but an independent test (model-run) still saw a repeated import fail once in 1,081 imports.
The killed import's request had probably not been stored yet when its successor listed the snapshots.

**Cost.** Each snapshot takes one more marker in each chunk, one more etcd transaction, and 16 bytes in each replica's table. A reader that had the volume open before an import now waits for its end.

**Tests.** `SnapshotTest.RecoveredSnapshotKeepsItsSize`, `ImportGuardTest.*`, `test_open_reader_sees_no_partial_import`.
