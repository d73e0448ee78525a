# Checking the package

## Problem

The units and the install scripts had never run. The integration test follows the guide with loopback
addresses, but starts the daemons itself, as the user that runs the tests.

## Method

Seven `systemd-nspawn` containers of a minimal Debian 12 (`debootstrap --variant=minbase`, with systemd and
sudo), each in its own network namespace, with no package mirror. The package came from `make package` in a
fresh clone. An unprivileged user typed the guide's commands, with `sed` for `sudoedit`.

| Check | Result |
| --- | --- |
| Steps 1 to 8, then verified database load | Passed |
| Reinstall and restart of etcd and every daemon, under 300 writes/s | No failed request; longest stall 62 ms |
| SIGKILL; shutdown and boot of two machines | Healthy again without an operator |
| The runbook's loss of etcd | Passed, and showed that `cleat status` said "healthy" ([metrics.md](metrics.md)) |
| Purge, then `cmake --install` on the same data | Passed |

## Changes

- systemd gives up after five starts in ten seconds. A chunkserver that starts before a metadata restore
  exits at once each time, and would have stayed down. The limit is off.
- Nothing ordered the controller and a local etcd at shutdown, so it could not count on resigning. It now stops first.
- The sandbox also hides devices, kernel settings and unused socket families. It has no system call filter:
  io_uring's operations would bypass one.

The containers' data was on tmpfs. Mounting a file system as an unprivileged user could not be tried, because
`/dev/fuse` was private to root.

## Configuration files

About 25 variants each of the chunkserver, controller, client and workload files (byte-order marks, line
endings, quoting, white space) were compared by their parsed values. None was misread. An empty stream name was
accepted, and `shards = "4"` was refused without saying that the quotes were the cause. Both are fixed.
