# Merging the logs of several shards

## The problem

Release 0.1.0 gave a directory up to four logs by default. On a disk, one log has a lower commit latency on a quarter of the cores, so
an upgraded node should have one. Its old logs hold acknowledged records that no image has, and some of them cannot be checkpointed
until a primary has recovered their chunk.

## Options for the data

| Option | Verdict |
| --- | --- |
| Rebuild the node from its peers | Copies every image, and runs on two replicas meanwhile |
| Run with the old shards until their logs are checkpointed, then switch | Keeps all of the code for several shards. A replica with a gap or a floor may never get there |
| Move the surplus to overflow files | Such a record is live only if a start or `overflow_seq` covers it. Unstable records have neither |
| **Copy the needed entries to a new log that is large enough, and rename it** | Chosen. It needs no controller, and has one commit point |

The log keeps any extra size for good. That is rare with the default of 1 GiB, which takes 512 MiB of entries. Four logs of 64 MiB under
1,000 writes/s became 72 to 81 MiB, in 0.22 to 0.35 s on tmpfs. A small log grows more, because it also reserves a quarter for one record.

Growing the log did not always end at first: an entry's minimum charge was 1/262,144 of the log, so no size took more than 131,072
entries. The minimum now stops at 2 KiB.

## What collided

- **Image IDs** are a generation and a counter, so every shard has `100000001`, and each table sector stores the ID. The merged log adds the
  shard index as the top byte. The file's name and table omit it, so no image is written or renamed.
- **Assignment versions** differ, as a shard stores one only when it creates or deletes a replica. The lowest would let a lost replica be created
  again, empty and with its old ID. The highest is safe. Its cost: a replica whose creation the stop interrupted counts as lost, and is rebuilt. It had not voted.

## Options for the shard count

A controller of 0.1.0 requires one position for each shard, and compares them with the list that it has for the disk ID. It never replaces that list, so
a node that registers with one position is taken for rolled back, and all its replicas are rebuilt.

| Option | Verdict |
| --- | --- |
| Upgrade the controllers first, and teach them a changing count | Constrains the order of an upgrade, and needs rules for former disks, peers' pings and restores |
| Report the merged log's position for each old shard, starting above their maximum | Hides a rollback of the directory just before the upgrade |
| **Report each old log's last position, plus what the merged log has gained** | Chosen. No check changes, and a repeated merge gives the same values |

So the identity keeps its shard count, and the listener gives every shard index to the one thread. A new controller is told that, and routes to the first index alone.
With an old one, clients and peers open a set of connections for each former shard.

## Checks

- `LogMigrationTest` crashes at every disk operation, with and without a power loss, and compares every replica, position and version. Before the
  rename it also opens the old logs.
- While the code for several shards still existed, a third of 3,000 simulator seeds ran each node with two shards until its first restart. None failed.
  Since its removal, those seeds start from two empty logs, so they cover the positions of a merged directory, and not its records.
- A cluster of 0.1.0 with four shards ran 1,000 verified writes/s from its own client. Two chunkservers were upgraded (one after SIGKILL) under the old controllers, then the controllers, then
  the third, and then the controllers were downgraded. No replica was rebuilt, 152,416 reads had no mismatch, and the longest write stall was 462 ms on a busy machine.
