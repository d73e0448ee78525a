# K1075 and K1076: queued writes used up the reserve of full disks (partly fixed)

**Found by** an independent test of the clients (model-run).

**Symptom.** The disks filled up under 64 threads of one file daemon (K1075), or under ten mounts with one `dd` each (K1076). No write failed, and no deletion returned.

**Cause.** A writer cannot withdraw the writes that it has accepted, and its journal waits for them. So they [use the disks' reserve](../filesystem-full-cluster.md), which is the size of a log, and at least 48 MiB.
That assumed one writer with 32 MiB. The queue's last reserve, which is meant for commits, let one writer have 48 MiB, and nothing bounds the number of writers.

**Fix of K1075.** Only writes of up to 64 KiB use that last reserve. [K1174's fix](k1174-large-commit-behind-bulk-writes.md) made that 128 KiB, and bounded the reserve at 4 MiB.

**Cost.** Beside 32 MiB of queued writes, a larger one waits for any to complete, even if its caller has no other.

**Open: K1076.** It also showed with 20 mounts and logs of 128 MiB. By the finder's extrapolation, the default log takes about 130 busy volumes on the same disks. In one probe, a deletion in an idle volume succeeded, and so did one after a remount. No fix was built:

| Option | Obstacle |
| --- | --- |
| A reserve that grows with the disk's active volumes | A volume that waits is no longer active, so the reserve would shrink just when it is needed. Counting all volumes would leave gigabytes of each disk unused |
| A shorter queue once a disk is nearly full | The replies do not say that, so it changes the protocol |
| Withdrawing the refused appends | The metadata in memory, later journal entries and the kernel's sizes already include them |
| Failing the mount, so that the next one can delete | It loses writes that a short lack of space now only delays, and the reserve may already be gone |
| A part of the reserve for the journal alone | The entry of a deletion still follows those of the refused appends, which wait for their data |
| Journaling a deletion before those appends | A crash would no longer keep a prefix of the changes. The appends would still wait if the deletion freed too little |

**Tests.** `FileSystemTest.LargeSerialWritesFitTheReserveOfFullDisks` accepts 48 MiB without the fix. The finder's reproduction of K1075 is not in the suite: it hung in 4 of the finder's 18 runs, but in none of 7 later runs without the fix, and none of 13 with it.
`test_several_mounts_hang_full_cluster` is an expected failure. It showed the bug in 10 of 10 runs on a busy machine. Its mark is `intermittent`, because the hang depends on how many writes
are queued at the moment when the disks fill up: in one of those runs, one mount's `dd` and `rm` both returned.
