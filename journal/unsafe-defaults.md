# Three unsafe defaults

## Deleting a volume that is in use

`volume delete` destroyed a volume under a running database. An idle handle sent nothing, so no server knew of it.

| Option | Result |
| --- | --- |
| Ask the primaries for recent requests | Misses idle handles |
| Store handles in etcd | A write for each open, close and expiry |
| A handle lasts as long as its connection to the leader | A lost connection removes the protection at once, and a failover makes every client reconnect at the same moment |
| **Each handle reports to the leader every 10 s** | Chosen. No etcd write. 24,000 handles make 2,400 small calls a second; their CPU cost was not measured |

The open is the first report, so there is no gap. A close is reported and awaited, because the process may exit
right after it. An entry expires after 30 s. A new leader deletes no older volume for 20 s, which covers one interval
and two unreachable controllers. It answers `kUnavailable` instead of holding the request, so an interrupted command
leaves no deletion pending.

## tmpfs as a disk

A chunkserver on tmpfs or ramfs acknowledged writes that a reboot loses. It now refuses to start unless
`allow_volatile_storage` is set, which `cleat dev` does. The benchmarks need it to measure software cost without a
disk. Recognizing the configuration files of an older `cleat dev` would have been code for them alone, and `dev up`
rewrites them anyway.

## `RWF_DSYNC` on a growing file

ext4 before Linux 6.1.64 does not sync the new size after a direct `O_DSYNC` write that extends a file. Overflow
files were written that way; they now use a write and a sync. The log is prewritten and synced, and images and
checked files already used a sync. No test noticed, because the simulated drive made every such write durable.
It now does so only for blocks whose allocation is already durable, and never for the size.
