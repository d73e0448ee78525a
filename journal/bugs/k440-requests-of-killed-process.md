# K440 to K442: the file daemon and killed processes

None of these was released.

**K440, a lost write.** A process was killed in `open` with `O_TRUNC`, while the daemon waited to renew its lease.
Another process then wrote through an open handle, which needs no lease, and the truncation ran afterwards.
Only requests with a handle had entered the order on arrival. Now a request with a path does so too, for every inode until its own is known.
The writer checks its lease after the request has taken effect, so a commit does not wait for another request's renewal.

**K441, a false sync.** `pfsd_fsync` did nothing, on the wrong assumption that durable replies make it needless.
The daemon also shows changes without a reply, such as the rename of a killed process, and crash recovery syncs exactly those.
The call now waits in the daemon, as does the new `cleat_sync_file`.

`SessionPropertyTest.LaterRequestsFollowThoseOfKilledProcess` covers both.

**K442, a promise that was too wide.** A 16 KiB write to a file of 4 KiB overwrites those bytes before the new size is durable.
After a crash of the daemon, the file can have the new bytes and the old size. A mount behaves the same, and its manual says so.
The behavior is unchanged, and `cleat_file.h` now states it. Atomicity there would need a copy of the file's last extent.
