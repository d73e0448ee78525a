# K340: closing an io_uring direct descriptor lost writes

**Found by** an independent test (model-run) of the fix of [K301](k301-unmount-beside-namespace.md). After a close, an unmount and a remount, a file had 2 to 2.5 of its 12 MiB.

**Cause.** That close sends no `FUSE_FLUSH`, and the kernel does not wait for `FUSE_RELEASE`.

| Option | Result |
| --- | --- |
| Sync the writes of a file that io_uring has opened | Rejected: a program can also register an ordinary descriptor, and close that before it writes |
| Sync each write from an io_uring worker, or from an unknown caller after io_uring's poll | Chosen. A write without `O_DIRECT` always runs in a worker |
| Also sync every write of an unknown caller | First rejected, because appends to a mount in a container become [20 times slower](../filesystem-syncfs.md). That left a loss by default for a write without a poll, so it is now the rule, and the poll is no longer used. `--assume-no-io-uring` restores the speed |

**Cost.** An io_uring write waits as one with `O_DIRECT` does. Any other writing thread costs a read of `/proc` every 50 ms. Neither is measured.

A caller with a thread ID but no entry in `/proc`, as with `hidepid`, used to count as no worker. It is now unknown too.

**Test.** `test_closed_direct_descriptor_loses_writes`. Its `unknown-worker` variant failed until every such write was synced.
