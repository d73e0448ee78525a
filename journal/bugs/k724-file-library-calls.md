# K724: Calls of the file library failed after `setuid`, listed a renamed file twice, and synced no time

**Found by** an independent test of the file library (model-run).

| Fault | Cause | Fix |
| --- | --- | --- |
| After `setuid`, most writes of two threads failed with `EACCES` | Each further concurrent call connected to the socket's path, with the present credentials | A call that cannot connect waits for another call's channel. That also covers `chroot`, and a lack of descriptors or channels |
| A listing beside a rename lacked the file, or had it twice | It was fetched in parts of 32 KiB, each from the present directory | The daemon encodes the whole listing at the first call, and keeps it with the handle. The messages are unchanged |
| `pfsd_fsync` left an overwrite's modification time in memory, and succeeded on a fenced daemon | It synced only the data, which had nothing to wait for | It saves the time, and confirms the lease |

**Rejected:** passing further channels through a socket that children inherit, so that a new queue or a child needs no access to the path. The daemon would
have to trust the peer credentials of a socket that the process supplies, and a socket connected to any server of root has root's. Using the first
attachment's credentials instead gives a child that has dropped its privileges those of its parent. So these two still fail with `EACCES`, as the manual now says.

**Cost.** After `setuid`, a process has only as many concurrent calls as it had channels. A listing in progress takes its size in the daemon's memory.

**Tests.** `test_open_file_is_usable_by_threads_after_setuid`, `test_listing_has_entries_as_of_opendir`, `test_fsync_makes_modification_time_durable`,
`test_fsync_fails_on_fenced_daemon`.
