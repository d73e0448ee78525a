# K1075 and K1076: queued writes used up the reserve of full disks (partly fixed)

**Found by** an independent test of the clients (model-run).

**Symptom.** The disks filled up under 64 threads of one file daemon (K1075), or under ten mounts with one `dd` each (K1076). No write failed, and no deletion returned.

**Cause.** A writer cannot withdraw the writes that it has accepted, and its journal waits for them. So they [use the disks' reserve](../filesystem-full-cluster.md), which is the size of a log, and at least 48 MiB.
That assumed one writer with 32 MiB. The queue's last reserve, which is meant for commits, let one writer have 48 MiB, and nothing bounds the number of writers.

**Fix of K1075.** Only writes of up to 64 KiB use that last reserve. [K1174's fix](k1174-large-commit-behind-bulk-writes.md) made that 128 KiB, and bounded the reserve at 4 MiB.

**Cost.** Beside 32 MiB of queued writes, a larger one waits for any to complete, even if its caller has no other.

**K1076** also showed with 20 mounts and logs of 128 MiB. By the finder's extrapolation, the default log takes about 130 busy volumes on the same disks. In one probe, a deletion in an idle volume succeeded, and so did one after a remount. These options were rejected:

| Option | Obstacle |
| --- | --- |
| A reserve that grows with the disk's active volumes | A volume that waits is no longer active, so the reserve would shrink just when it is needed. Counting all volumes would leave gigabytes of each disk unused |
| Withdrawing the refused appends | The metadata in memory, later journal entries and the kernel's sizes already include them |
| Failing the mount, so that the next one can delete | It loses writes that a short lack of space now only delays, and the reserve may already be gone |
| A part of the reserve for the journal alone | The entry of a deletion still follows those of the refused appends, which wait for their data |
| Journaling a deletion before those appends | A crash would no longer keep a prefix of the changes. The appends would still wait if the deletion freed too little |

**Fix of K1076.** The queue shrinks with the free space. Each disk allows a volume a quarter of its free bytes, divided by its number of volumes. Counting all volumes there leaves no space unused.
A backup sends its value in the trailer of its status, and each acknowledgment has the highest that a quorum allows. Release 0.3.0 ignores both, and a missing value means 16 MiB.
An idle mount's value may be days old, so it expires after 100 ms without an incomplete write. It does not expire during a stall, which would then block commits to other chunks.

**Cost.** A burst waits for one acknowledgment after its first MiB, also in an outage. Below 64 MiB of free space for each volume, a file's writes have a shorter queue.

**Still open.** The limit is at least one write of 1 MiB, because a mount learns it only from its writes. In the simulator, 40 mounts exhaust a reserve of 16 MiB.
Closing that needs a grant of space before each write, from a quorum, which was not built.

**Wrong guess.** The first version accepted a write whenever the queue was below the limit, so it could exceed that by 1 MiB. With that version, 24 simulated mounts exhausted a reserve of 42 MiB.
It also added 8 bytes to acknowledgments and statuses, with which seeds 20 and 50 of the load sweep exceeded a latency bound. Only a reduced limit is sent now.

**Tests.** `FileSystemTest.LargeSerialWritesFitTheReserveOfFullDisks` accepts 48 MiB without the fix. The finder's reproduction of K1075 is not in the suite: it hung in 4 of the finder's 18 runs, but in none of 7 later runs without the fix, and none of 13 with it.
The three `SharedReserveTest` cases run ten file systems on the simulated cluster, and each fails without K1076's fix. `ReserveHoldsOneWriteOfEachFileSystem` is the expected failure.
`test_several_mounts_hang_full_cluster` hung in 10 of 10 runs before the fix, and passed 10 of 10 with it.
The fix caused [K1306](k1306-stalled-chunk-blocks-mount.md).
