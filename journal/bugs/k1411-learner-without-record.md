# K1411: a restore retains a learner that has no saved record (open)

**Found by** the simulator, in seed 31471 with `--faults clones` on `2e120d6c`. It was the only failure among the seeds 30,000 to 31,499.

**How it shows.** After a metadata restore, the status says that a node has started too late, and advises emptying its intact disk. No data is lost.

**Cause.** A learner creates and seals its replica without waiting for its chunk record to be saved. In the seed, the disk held operations, the copy was cancelled, and the node crashed.
The restore found a replica with the sealed epoch 4 that no record explained, and retained it. The rule of [K1262](k1202-unassigned-clone-retained.md#k1262-the-remainder) covers only epoch 1.

**No fix was tried.** By reading, there are two:

| Option | Risk |
| --- | --- |
| A learner saves its record before it creates the replica | It changes the start of every copy, also on a full disk |
| Explain a replica whose sealed epoch is at most that of the verified record | A member that has lost its records looks the same, and it may be of a later history |

**Test.** `RestoreTest.LearnerWithoutASavedRecordIsNotRetained` is expected to fail.
