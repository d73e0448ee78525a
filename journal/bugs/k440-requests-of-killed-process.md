# K440 to K442: the file daemon and killed processes

Only K442 was released, in the mount.

**K440, a lost write.** A process was killed in `open` with `O_TRUNC`, while the daemon waited to renew its lease.
Another process then wrote through an open handle, which needs no lease, and the truncation ran afterwards.
Only requests with a handle had entered the order on arrival. Now a request with a path does so too, for every inode until its own is known.
The writer checks its lease after the request has taken effect, so a commit does not wait for another request's renewal.

**K441, a false sync.** `pfsd_fsync` did nothing, on the wrong assumption that durable replies make it needless.
The daemon also shows changes without a reply, such as the rename of a killed process, and crash recovery syncs exactly those.
The call now waits in the daemon, as does the new `cleat_sync_file`.

`SessionPropertyTest.LaterRequestsFollowThoseOfKilledProcess` covers both.

**K442, a torn page.** A 16 KiB write to a file of 4 KiB overwrites those bytes before the new size is durable.
After a crash of the daemon, the file can have the new bytes and the old size. A mount behaved the same. At first only the promise was narrowed.
[F5](../../src/fs/README.md#rules-for-sharing) now covers three cases:

| Case | Fix | Rejected |
| --- | --- | --- |
| One write changes bytes and the size | Copy the last unit of 64 KiB | The data in the journal: readers of 0.2.0 reject a new record type. The size first: that shows zeros which nobody wrote |
| An overwrite follows an append that is not durable, and the writer dies | Wait for a journal entry first | A copy too: it needs space, which an overwrite must not |
| A reader's second attempt keeps its size, while an append and an overwrite complete | That entry raises `truncation_count` | Repeating each read whose size has changed: appends would starve it |

A write that repeats the old bytes, as a log does with its last page, costs the read but no copy. A file that grows and is overwritten in pages of one size pays nothing.
The time of the other cases was not measured. `PageWithEndOfFileIsOneVersionForReadersAndAfterCrash` is the test.
