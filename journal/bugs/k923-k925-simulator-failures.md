# K923 to K925: failures of rare simulator seeds

**Found by** the simulator at commit `e4128b04`: 7 of the seeds 1,000 to 16,999, and 2 of the seeds 200 to 299 with `--faults snapshots`. None lost data or gave a wrong answer.
A change of the code gives each seed another execution, so these have no expected failure yet. No fix was attempted.

| ID | Seeds | What happens | Cause |
| --- | --- | --- | --- |
| K923 | 1600, 4357, 8046, 14543, 16151 | A disk takes a new ID, its identity file is damaged soon afterwards, and the node is refused | The controller has already given the new ID a replica, but the directory's readable `chunk-records` still name the former ID. [K874](k874-other-disk-with-damaged-identity.md)'s rule takes that for a former disk |
| K924 | 8383 | A restore interrupts a resize while two nodes run on new disks | The status asks for `cleat node remove` of both. The simulated operator removes only one |
| K924 | 7097; 273 with snapshots | After a restore, a damaged store is kept until the chunks are verified, which does not happen | Untraced |
| K925 | 295 with snapshots | `volume verify` finds and repairs damage in a snapshot after injected read errors | Untraced |
