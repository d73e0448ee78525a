# Snapshot layers

A volume may have 256 snapshots. Taking one must copy nothing, a volume without any must pay nothing, and every way in which blocks move
between replicas must keep them. The rules are Y1 to Y7 in the [store's README](../src/store/README.md#layers).

## Options

Only the first was built. The others' costs follow from the formats.

| | Layers | Copy the old block out | One arena with a block map |
| --- | --- | --- | --- |
| First overwrite, beside the log | 1 write | 1 read, 2 writes, another sync | 1 write, plus the map and an allocator |
| Uncached read (2 without snapshots) | 3 | 2 | 2 to 3 |
| Sequential reads | Fragmented, with snapshots | Unchanged | Fragmented on every volume |
| Deletion | A merge | An unlink | A free list |
| Crash safety | The existing updates, and one state entry | An order across two files | A new recovery |

The block map had lost before ([store-design](store-design.md)).

## What changed from the first design

| First design | Built | Why |
| --- | --- | --- |
| Each layer stores its request table, and a copy installs a checkpoint at each cut | One copy with one target makes a pass for each cut | C4 already lets an image be ahead of its checkpoint. Floors, copy rounds and `copy_rate` need no change |
| A merge copies a whole layer, and needs up to 10 GiB | It moves spans, and unmaps each from the upper layer | A page that a layer lacks is looked up below it anyway, so no new state is needed |
| Summaries are separate files, and share the table cache | They are in the layer's own file, and resident | No file is created on a full disk. The cost is up to 21 KiB for each layer, so 2 GiB for 400 chunks whose 256 layers each touch every span |
| A scrub digests the primary's list of changed blocks | Each replica reports the snapshot's digest less its base's | The digest is a sum, so blocks that a replica lists needlessly cancel out. Changed blocks are read twice |
| The head is frozen and merged once | The merged layer then becomes the head again | Otherwise a deleted layer would stay for good, and collect overwritten blocks |

## Wrong guesses

- **That small steps suffice on a full disk.** With no free block, a span that has both new and overwritten blocks can never move, and
  a failed step kept the space that another had freed. A step that lacks space now punches out the lower layer's hidden blocks.
- **That a lost summary only had to retire the replica.** Its layer then looked empty, so `cleat inspect` would have exported zeros. Its blocks now count as damaged.
- **That one `seq` describes a layer.** Snapshots of an unchanged chunk share a layer on one replica and not on another. Y4 needs the last cut, and `image_valid_at` the first.
- **That checking one layer's size every 10 s is enough.** The simulator found a truncated layer that stayed for too long. It is now 15 layers.
- **That replaying old records over a copied layer is harmless, as under C4.** A forced recovery can stop that replay halfway. The head then had
  older blocks with a `seq` below the layer's, which copies skipped, so the replicas differed. Such records no longer reach the head.
- **That an unreadable table page only has to count as changed (K590).** Its run had `seq` zero. If the merge's next read succeeded, it stored the span with that `seq`, and
  every later copy skipped it. One of 3,000 seeds with clones showed a rebuilt replica that lacked the blocks. The run now has the page's bound.

## Measurements

One store on the virtual disk of an idle 32-core machine, without replication, at commit 8c959e65. Each cell has three alternating runs.

`cleat-store-bench DIRECTORY --data-mib 512 --snapshots 256` overwrites 128 random pages of 16 KiB after each snapshot.

| | No snapshots | 256 snapshots |
| --- | --- | --- |
| Random 16 KiB read after a restart, µs | 131, 107, 114 | 223, 161, 188 |
| The same with cached tables | 120, 106, 118 | 141, 101, 113 |
| Sequential reads, first pass, MiB/s | 1728, 1248, 1670 | 656, 960, 689 |
| Second pass | 1803, 1952, 1208 | 737, 1238, 1041 |
| Restart, ms | 129, 127, 118 | 173, 148, 194 |
| Descriptors (the cache holds 512) | 9 | 265 |
| Cached tables, MiB | 1 | 69 |

Random reads are within the goal of twice the time. Sequential ones take 1.2 to 2.6 times as long. More layers than cached descriptors were not measured.

With `cleat-store-mix DIRECTORY --duration-s 15 --snapshot-interval-s 10`, each of 20 volumes takes a snapshot every 10 s and deletes its previous one. That is 40 chunks
a second, at 6,000 writes/s.

| Commit latency, µs | No snapshots | With them |
| --- | --- | --- |
| p50 | 263, 244, 241 | 308, 257, 263 |
| p99 | 755, 728, 782 | 5300, 2612, 5626 |

**The goal of 20% is missed.** The cause was not isolated. The 20 chunks of a volume freeze and merge in a burst, each with
file creations, unlinks, extent allocations and several syncs, and only the data's reads, writes and syncs wait for the disk scheduler.

## Release 0.3.0

No change was made for either goal. `bench/snapshots.py --duration-s 11 --repeats 1 --volume-counts 0 20` ran three times at 3a1152c5, on a whole cluster on an idle machine.
The runs are short, and the one without snapshots always came first.

| Commit p99, ms | No snapshots | 20 volumes, every 10 s |
| --- | --- | --- |
| Reference, 6,000 writes/s | 1.14, 0.78, 1.00 | 1.00, 0.76, 1.18 |
| Disk, 2,000 writes/s | 1.47, 1.47, 2.59 | 1.64, 2.08, 2.67 |

The reference profile meets the goal in each pair. The disk rose by 12, 41 and 3%, so one pair misses it. That fits the file system's work as the cause, which tmpfs makes cheap.
Reads behind 256 snapshots were not measured again.

## Checks

`snapshot_property_test.cc` compares three stores with a model, under crashes, power losses, full disks and copies whose every step may
have another source. 800 seeds passed. `cleat-simulator --faults snapshots` covers the whole cluster. At commit bde02366, PostgreSQL recovered from each of 50 snapshots
in one run of `test_postgresql_recovers_from_exports` with `CLEAT_SNAPSHOT_COUNT=50`.

## Limits

- Merges run in the queue of copies and scrubs, one replica of a disk at a time. They are not tied to the log's rate, as checkpoints are.
- A layer's table page takes 4 KiB even for one changed block. Reads behind many layers therefore need more of the table cache.
