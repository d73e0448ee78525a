# K345: MariaDB hung when the mount refused io_uring

**Symptom.** With `innodb_flush_method=fsync` on the prototype of [the strict mount](../filesystem-strict-mount.md), loading a table never ended.

**Cause.** No thread waited for the mount, and both queues of the ring were empty. MariaDB then uses io_uring without `O_DIRECT`, which the mount refused with `EINVAL`. InnoDB logs a failed page write
as a note and repeats it without limit, so statements waited for a clean page.

**Fix.** The mount refuses io_uring only on a kernel that fails its probe. Without `O_DIRECT`, the development machine's 7.3.0 and Debian's 6.12.124 pass, and Debian's 7.3.11 does not.
There, once a process has had over 16 io_uring writes to one open file refused, all its writes fail until it closes that file. MariaDB's statements then fail with "Error writing file",
and the mount's log names the remedy, `innodb_use_native_aio=0`.

Accepting the calls that have an explicit offset would let it run, but a request does not show whether it has one.

**Cost.** A program that tries io_uring before each `pwrite` fails too, on such a kernel.

**Tests.** `test_mariadb_keeps_commits[fsync]` and `test_mariadb_fails_if_io_uring_is_refused`.
