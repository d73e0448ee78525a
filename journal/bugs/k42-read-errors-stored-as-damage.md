# K42: a failed read was stored as damage

**Found by** an independent test of real processes (model-run).

**How it showed.** Each disk in turn failed its reads for one second, during which a client wrote 4 KiB. Status stayed healthy and no
disk lost a byte, yet 2 MiB of acknowledged data were gone from all three replicas.

**Cause.** An unreadable table page was decoded as 512 damaged blocks and cached. The next checkpoint wrote that over the intact page,
and told nobody. A review of every place that turned an error into a value found more of the kind:

| Place | Before | Now |
| --- | --- | --- |
| Table page | Cached and stored as damaged | Never cached. The checkpoint is retried |
| Partly written block | Stored as damaged | The checkpoint is retried |
| One bad sector in a large read | The whole read counted as damaged | Each block is read alone |
| Missing image file | Read as zeros, and so as damaged | A read error |
| Overflow file at start-up | Deleted | Kept while any replica lacks a record |
| Overflow file that cannot be opened | A damaged record | A read error |
| Log at start-up | A damaged record or store | The read is repeated for 10 s first |
| Log, for a checkpoint or copy-forward | The store failed at once | Retried for 10 s |
| All replicas unreadable for a client's read | `corrupt data` | The read waits for 10 s |

**Fix.** A read error only adds its range to the replica's known damage (V2), which decides no read. The primary then repairs the range
from another replica, which also cures a real bad sector. An unreadable table page is replaced only by an update that has all of its
2 MiB. If no repair helps for 10 s, the replica is reported lost, with its files untouched.

**Rejected.** Storing the damage once the errors have lasted: the same fault on three disks would again destroy intact data. Reporting
the replica lost without trying a repair: one bad table sector on each of two disks would cost the chunk its quorum.

**Cost.** A start with a bad sector in the log takes 10 s longer. A read with no readable copy fails after 10 s instead of at once.

**Tests.** `DamageTest.ReadErrors*`, `DamageTest.UnreadableTablePages*`, `CorruptionTest.FailedRead*`, and the simulator's fault
`fail_reads_briefly`, after which no block may be marked damaged and no read may fail.
