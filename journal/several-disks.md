# Several disks in one chunkserver

## The problem

With [one log for each disk](log-writer.md), a machine scales by its disks, and a chunkserver had one directory. Several
processes on a machine worked, but each needed a name, a credential, a configuration and a unit, and nothing kept them on one rack.
A failed disk must cost only its own replicas.

## Options

These were compared on paper. Only the second was built.

| Option | Verdict |
| --- | --- |
| One node with several disks | A replica names a node and a disk ID, but the boot count, log positions, leases, peer support, free space, slowness, draining and restore reports all belong to the node. Each would need a form for one disk, in etcd and on the wire, and M2 and M3 a new proof. A heartbeat waits for the shard, so one hung disk would end every lease of the machine |
| **One node for each disk, in one process** | Chosen. No identity rule, stored record or route changes, and a client of 0.1.0 sees more chunkservers |
| One process for each disk, under a supervisor | The same for the protocol, and it also isolates a crash. It needs a metrics port for each disk, and a second mechanism beside systemd |

The cost is that control traffic grows with disks instead of machines. Each disk has a port, a control thread, heartbeats and
its own peers, and counts as a node in the controller's [scale limits](../docs/scale.md).

## What had to change

- **Names.** Disk N of `s1` is node `s1/N`, and disk 0 keeps the plain name, so an existing directory is the first disk. `/` was never
  valid in a name, so none collides, and the credential of `s1` covers exactly these nodes. The identity file has the node's name, so
  exchanged mount points are refused.
- **Machines.** Placement knows only racks. Registration therefore refuses a disk whose rack differs from that of another disk of
  its chunkserver. A move between two disks of a machine adds a learner there, which does not vote.
- **A rack with one machine.** The long rebuild delay applied to a rack with several nodes that were all down. Two disks of one
  machine met that condition, so it now counts chunkservers.
- **Start-up.** `stat`, `flock` and `open` block on a hung disk. Each disk starts from a thread of its own, and shares no thread or
  listener. A disk that cannot start cannot report, so the other disks' heartbeats carry the cause.
- **Fatal errors.** Deleted files ended the process. They now restart that node, and the process exits only if no disk can run. With
  one disk, that is the former behavior.
- **Missing directories** in a list are not created. That would format the root file system in place of a disk that is not mounted.

One limit remains. A process whose thread is blocked in the kernel keeps its descriptors after `SIGKILL`, and so the locks and ports of its
working disks. `SIGTERM` stops those first.

## Checks

- `test_several_disks.py` has a missing, emptied, rolled-back, exchanged, linked, frozen and failed disk on a running cluster, and adds,
  drains and removes disks under verified load.
- In the simulator, the nodes of a rack are the disks of one chunkserver in about half of the seeds. The supervisor's threads are not simulated.
- One of the first 3,000 seeds made no progress after a restore. The status asked for the removal of `server0/1`, and the simulated
  administrator's pattern for names ended at the `/`, so it removed `server0`. The pattern was wrong, not the controller.
