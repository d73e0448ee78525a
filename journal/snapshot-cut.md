# The cut of a snapshot

A snapshot must be a state that a crash could have left, across up to 4,096 independent logs. It must not pause the
writer, and the writer may be dead or cut off. The rules are X1 to X12 in `src/replication/README.md`.

## Options

| Option | Result |
| --- | --- |
| Ask the writer to pause | Not built. It delays commits by the slowest chunk, and needs a live writer |
| A marker in each log, and nothing else | Wrong: a write that was issued after another chunk's cut can precede this one's. Spin mutation `ONLY_MARKERS_CUT` |
| An ID in every record, and a write with a lower ID is admitted | Wrong: a reader can see that write before its writer learns the ID. `ACCEPT_STALE_ID` |
| Only writes with a lower ID are refused | Wrong: a new writer may have opened before the snapshot began. `FENCE_IGNORES_ID` |
| A chunk reports when its marker commits | Wrong: a failover can drop an open record below it. `REPORT_BEFORE_STABLE` |
| **An ID in every record; any request with a lower one is refused; a chunk reports when the cut is stable** | Chosen. The writes in flight at a cut take one more round trip |

A record with ID zero keeps its 80-byte header on the wire and on disk, and a write's request and response keep their
sizes. Other records have 88 bytes. In memory every header has 88.

## Measurements

`cleat snapshot create` on an empty, idle volume of `cleat dev up --log-size 128MiB`, on tmpfs. The times include the start
of the process. The machine had 32 cores and a load average of about 50.

| Volume | Five runs, in ms |
| --- | --- |
| 10 GiB | 50, 40, 39, 47, 46 |
| 40 TiB | 73, 72, 79, 64, 71 |

The estimate for 40 TiB was 1.1 s, from the time to fence every chunk. Markers need only one message for each node and poll.

## Where the first design changed

| First design | Problem | Now |
| --- | --- | --- |
| A resize waits for a pending snapshot | One more wait, with its own timeouts | The snapshot takes the size that the volume has at its completion |
| A deletion record names one ID | A new chunk, or a leader that skips IDs, leaves IDs that nothing deletes | The controller sends the gaps between its snapshots, and each primary logs those that it lacks |
| After a metadata restore, IDs continue from the clock | Snapshots taken after the backup would keep their space, and have no name | The leader collects the chunks' tables and lists them as `recovered-ID`. IDs continue from its term |
| A forced recovery marks snapshots as invalid | An open reader would read the damaged snapshot until the survivor learned of that | It deletes them first. A reader asks the leader when a chunk's writer epoch is above the last one that the leader gave |
| A forced merge trusts only the checkpoints | The simulator showed it deleting recent snapshots | A cut that both logs have without a gap is trusted too |
| The chunks' tables are collected when snapshots are listed | `volume delete` removed snapshots from after the backup without `--force` (K531) | A restore starts the collection for volumes with an ID, and a deletion waits for it |
| The store decides whether a snapshot exists | After a forced recovery, a deleted ID shared a layer with a later one, and gave wrong changes as a base | The primary checks its table |
| A timeout deletes the pending snapshot | The requester's next retry created it again, and it completed after the command had failed | The leader refuses that identity for 10 s |

Adding the field to `RecordHeader` broke the one encoder that was overlooked, that of a record with a lost payload.
`DamageTest.DamagedRecordStopsNoForcedRecovery` found it.

## Checks

`cleat-simulator --faults snapshots` adds snapshots to each seed's own faults. It checks that a snapshot is a crash state,
never changes, lists all its changes and stays until it is deleted. It catches three mutations. One of them,
`snapshot_before_stable`, failed only 3 of 300 seeds.

The outside check does not treat a snapshot as a read. Records commit out of order, so a reader may see a write from after the
cut without an unacknowledged one from before it. A crash could leave either state, but no single order has both.

A primary trusted a writer's ID, so a client that invented IDs could make a chunk keep more than 256 layers ([K500](bugs/k500-invented-snapshot-ids.md)).
