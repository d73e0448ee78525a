# Splitting the store by its callers

**Problem.** `StoredReplica` had 38 virtual methods. `LocalReplica` implemented them in six files, and each could change any of its 37 members.
Three redesigns are planned in that code: appends and reads without coroutines, the pacing of checkpoints, and layered images.

| Option | Result |
| --- | --- |
| Five abstract interfaces over one `LocalReplica` | Callers get narrow types, but all state stays shared |
| Keep `StoredReplica` as a facade over components | No caller changes, but every method is declared twice |
| Concrete components, which callers use directly (chosen) | Every call names its component. Four headers have a short section that only the store calls |

Only the last was built. Five classes were not enough: overflow files, spills and deferred punches had state of their own. Three objects stay shared,
since every operation needs them: the metadata, the record index and the image. Any component may still change the next metadata, so each
save asserts that the change is a legal one.

| Redesign | Files |
| --- | --- |
| Appends and reads | `record_log`, `chunk_reader`, `log/log`, `replica/chunk_view` |
| Pacing | `checkpoint/checkpoint_scheduler`, `checkpointer`, `disk_scheduler`, `replica/admission_control` |
| Layers | `image/`, `replica/replica_image`, `checkpoint/checkpoint_writer`, `block_transfer` |

**Check.** The simulator's trace hashes were equal before and after each step: 20 seeds for the move, 200 for the replica's split, and 300 for the log, the
table's geometry and the admission. Speed was not measured. Each replica has about 70 more references.

**Failure.** One new class was named `MetadataWriter`, as one of the controller is. The linker merged their destructors without a warning, and `control_test`
crashed, while the store's tests and the simulator passed.
