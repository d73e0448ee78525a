# Clones

A clone must copy no data, and must survive the deletion of its snapshot and of its parent. The rules are X13 in
[the protocol](../src/replication/README.md#snapshots) and Y8 in [the store](../src/store/README.md#layers).

## How the members get the base

Only the last option was built.

| Option | Problem |
| --- | --- |
| Creation only writes metadata, and each member finds its base when it is assigned | Two members without the base are an empty quorum, and serve zeros. R2 would need a new rule, and the snapshot and the parent's replicas would have to stay until every member has started |
| An empty volume, and a log record that installs the base | A replica without the parent cannot apply the record, which no catch-up path expects |
| **The replicas come first, and the chunk's record names them** | Creation waits for the nodes, and a member that is down gets a full copy |

With the last one, the protocol is unchanged. A clone's chunk looks like one whose first epoch wrote the base. At least two members have the base and are never created empty, so a
missing one is lost and is rebuilt like any other. Copies, scrubs and exports see the base as part of the clone's oldest contents.

A third member that was down first counted as lost too. The simulator then needed a forced recovery after one wiped disk, in 2 of 100 seeds. It is now an empty member that has
missed the first epoch, which is safe because every quorum has one of the other two.

Each node chooses the replica's ID. If the leader did, a delayed request could revive a member that was lost, at its first checkpoint.

The members need one checkpoint `seq`, at or above every `seq` in the layers' tables. A layer knows only bounds for its cuts, and those differ
between replicas. Asking for them first takes another round and a stored result. Rounding up to 2^32 takes neither, and the leader drops a member that differs.

## How files are shared

| Option | Problem |
| --- | --- |
| Hard links | A new disk operation, in the simulator too. A merge still has to know whether a file is shared, and a copy of the directory may duplicate it |
| Reflinks | ext4 has none |
| **The clone's state entry names the parent's files** | An export without the log has only a clone's own blocks. `cleat inspect` says so |

No count is stored. Recovery finds the names that two entries list, so a crash cannot leak a file or free one early.

A repair normally raises a layer's generation and stores a new summary, which every sharer's state entry would have to name at once.
Retiring the replica instead would turn two damaged blocks on two disks into a lost quorum. So a shared layer is repaired in its present generation, which every
sharer accepts. The contents are the same as before, so a lost or torn write of that repair is only the same damage again.

## Measurements

On a `cleat dev` cluster and a 32-core machine with a load average of about 70, three clones of an empty 40 TiB volume took at most 0.74, 0.45 and 0.48 s. Those are the
times in the leader's log from the start of the clone to its deletion by the next command.

## Checks

`clone_property_test.cc` compares one store with a model, under crashes and repairs of shared layers. `clone_test.cc` has the
scenarios of creation and of metadata restores. `cleat-simulator --faults clones` adds clones, and clones of clones, to each seed's own faults, other than forced recoveries.

## Limits

- A shared layer keeps the blocks that all its volumes have overwritten, until only one is left.
- A rebuild does not use a base that is already on its target's disk.
- The controller counts shared blocks once for each volume, so it overestimates how full those nodes are. It moves no cloned replica for balance, but may move the parent's.
- Each replica caches the tables of a shared layer by itself.
