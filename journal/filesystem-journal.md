# The file system's journal

## Problem

One writer and five readers share files. Readers must see everything synced, never see reused space,
and survive falling behind. An overwrite must cost one volume write. The volume offers atomic writes
within a chunk, issue order for overlapping writes, and fencing of writes. The alternatives below were
rejected on paper; only the chosen design was built.

## Choices

**All metadata in memory, changed only by applying records.** The writer applies the same bytes that it
journals, so the writer, recovery, readers and `fsck` share one code path. B-trees in the volume would
lift the 128 MiB limit, but a reader would have to validate every node that it caches. A 40 TiB file in
16 MiB extents needs at most 105 MB, and adjacent extents merge.

**Two regions with an end marker, not a ring.** In a ring, a reader that finds no entry at its position
cannot tell "nothing new" from "overwritten", so it also has to read a head pointer, which costs the
writer a second write. Here each append ends with a marker that the next append overwrites, in the same
atomic write. One read of 1 KiB answers the reader. The first sketch missed that the old region keeps a
valid marker after a snapshot, so a reader would stay on it forever. The writer now seals the old
journal *before* it switches the superblock. A snapshot delays other metadata commits while it is
written. That was not measured for large metadata.

**Zero on allocation, instead of "free space is zero".** The first plan kept free space zeroed. But a
crash can leave data in an extent whose allocation was never journaled, so every mount would have to
discard all free space, on up to 4,096 chunks. Discarding an extent when it is allocated needs no
invariant, and costs one more round trip for each allocation. Bytes past the end of a file are treated
the same way: they are discarded when the size grows over them. That rule later made most discards
unnecessary ([filesystem-speed.md](filesystem-speed.md)).

**Write-behind.** The kernel holds the inode lock during a FUSE write, so waiting for the volume would
limit a file to one write per round trip. A write returns once it is sent, and `fsync` waits. A journal
entry waits for the appends and discards that it exposes, so an append and its sync take two volume
writes in sequence. After a shrinking truncation, the file's next change waits for that entry, because it
may overwrite the truncated bytes in place.

**Validate after reading.** A reader reads the data, then the journal's end, and repeats if the file was
truncated or deleted meanwhile. Reader leases would save that round trip, but the writer would have to
know its readers and trust clocks.

**The writer validates too.** An idle, fenced writer could read an extent that its successor had given to
another file. At first each writer stored its epoch in the superblock, and read it back after each read.
Now the read response carries the chunk's writer epoch. It is in the response, not the request, because
the check has to follow the read, and so the server needs no new refusal.

**`mkfs` asks for the writer epoch.** Probing for signatures misses raw data, and scanning 40 TiB is too
slow. A volume with writer epoch 0 has never been written.

## What the tests found

The property test passed 2,000 seeds of 400 steps. To check the test, 11 safeguards were removed one at a
time. It detected 10 within 200 seeds. It missed a snapshot that does not wait for appended data, and
found the missing wait in truncation only at seed 185, so both now have deterministic tests. A unit test
found the only bug: a reader reported an inode newer than its last refresh as stale.

**A false alarm.** After the mount was killed, MariaDB's `CHECK TABLE ... EXTENDED` gave a warning in two
of three runs. A lost page write could look like that, and a first control on tmpfs was clean in 11 of 11
crashes. That control was too fast: InnoDB's purge never lagged. With a transaction holding the purge
back, tmpfs gave a warning (`Clustered index record not found`) in 8 of 12 crashes, and in none of the 12
when the check was repeated after the purge. The full text of the two warnings on Cleat was not kept.
The test now waits for the purge, and still accepts no warning.

## A second review

**A wrong assumption about the kernel.** The writer relied on the kernel to run one data change for an
inode at a time, so a shrinking truncation simply waited for its own journal entry. But
`fuse_direct_write_iter` releases the inode lock as soon as an io_uring or AIO write is queued. Such a write
could arrive during the wait, and zero the truncated bytes in place while the old size was still the
durable one. Found by reading, and reproduced by a unit test. The wait moved to the next change of the file.

**Found by using it.** `cp -a`, `tar`, `rsync`, `git`, `gcc`, 50,000 files in a directory, four SQLite
processes in WAL mode, `fio --verify` through io_uring and a full volume all worked. Two things did not. An
unprivileged write kept the set-user-ID bit: with `FOPEN_DIRECT_IO` the kernel only sets a flag in the
request, which libfuse 3.14 does not pass on, so the mount now clears the bits for any caller but root. And
`cp` of a 100 GiB sparse file had not finished after 10 s, for want of `SEEK_DATA`; it now takes 18 ms.

The records fuzzer ran 4.6 million inputs in 5 minutes with no finding. The integration tests and the
PostgreSQL guide pass as an unprivileged user, through `fusermount3`. After the speed changes the property
test passed 1,500 seeds, and it caught each of seven new safeguards when that was removed.
