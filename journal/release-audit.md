# Release audit

The simulator replaces io_uring, etcd and NBD, so no seed can show that Cleat assumes something false
about them. The audit therefore read those parts against their sources first. It found four ways to lose
data or answer wrongly, and the sanitizer run at its end found a fifth. Each has a test that fails without its fix.

| Code | Read against |
| --- | --- |
| `src/io`: the ring, files, polls, sockets | Parts of the kernel's `io_uring/rw.c`, and experiments on the development kernel. Linux 6.1 was not run |
| `src/nbd` | `doc/proto.md` of NetworkBlockDevice/nbd at `89ba7b5` |
| `src/controller/etcd`, the election, the transaction queue | etcd's issues 18089 and 21100, the gateway's migration guide, and runs against etcd 3.4.23 and 3.4.16 |
| `src/cli`, `bench/`, `tools/`, the C API, TLS, the controller's services, the client's write path, and the store's start-up | The architecture and the manual. The rest of `src/` and `tests/` was only scanned: for unused symbols, duplicates, file sizes and names |
| README, `docs/`, `deploy/` | The code, and a script that checks links, anchors, file names, flags and identifiers |

## Data loss and wrong answers

### A killed chunkserver's writes outlived its lock

A comment said that a killed process holds the data directory's lock until its I/O has ended. It does not.
Exit closes the descriptors at once, and the kernel destroys the ring later, in the background. On a loop
device whose backing file system was frozen, the process was gone and the lock was free while a direct write
was still in the device's queue. A successor could recover, append at the same position, acknowledge, and
lose that record to the old write. A watchdog that kills a chunkserver on a stalled disk is exactly this case.

| Option | Result |
| --- | --- |
| Sync the files at start-up | Not tried: a sync covers only writes that have completed |
| Lock each data file, since a request holds its file open | Not built: start-up would have to lock every image once |
| Register the lock file with every ring | Chosen. The lock stayed held until the device completed the write |

The cost is the ring's destruction: after a kill the lock is free in 53 to 75 ms instead of 6. A successor waits
for up to 5 s, and then exits for systemd to restart it. Test: `test_stalled_disk.py`.

### Running controllers did not notice that etcd was replaced

The runbook replaces a lost etcd without restarting the controllers, but every test restarted them. A standby's
watch then waits for a revision of the old history, silently. Once the new history passes that number, its cache
mixes both, and it can lead from it. In the test the second standby to be elected listed wrong volumes; a first
version with one failover passed, because that election went to a controller that had reloaded.

After `etcdctl snapshot restore`, which the runbook forbids, a running leader still had its key. It wrote its
newer version into the old contents, so no chunkserver could reveal the rollback and the freeze never came.

Every controller already reads the leader key linearizably, at least once a second. It now compares the
response's revision with the highest that it knows, and reloads if etcd went back. A transaction waits until the
leadership is confirmed.

That still missed a standby which cannot reach etcd until the new history has passed the old revision. A copy now also
belongs to one cluster ID and restore floor, and is loaded again if the watch, or a read at the election, shows others.

One window remains, outside the stated assumption that only `cleat metadata restore` restores etcd: a snapshot restore keeps
both values, and is missed if it completes within 7 s of etcd's stop (2 s of confirmation and 5 s of one request), or by such
a standby. A guard in every transaction would close the first case, at the cost of another key and another kind of comparison.
Tests: `RestoreTest.Running*` and `RestoreTest.Standby*`.

### A watch omitted deletions

etcd 3.4.23 drops the deletions of the compaction revision from a watch that starts there, and reports no error.
The leader compacts at one of its own transactions, which may delete a volume. A watch now starts at the last
revision that it already has, and skips that one's events, so this case becomes a reported compaction.
Test: `WatchOmitsNoDeletionOfTheCompactionRevision`.

### NBD writes lost their order on small logs

A write above a quarter of the log is refused and repeated in halves, after later writes to the same bytes.
The manual admitted that in the sentence after the promise of order. Leaving out the bytes that later requests
cover would need no waiting, but a read could then miss an acknowledged write. So a request now waits for an
overlapping write of over 256 KiB. Test: `test_nbd_keeps_the_order_of_a_write_that_is_repeated_in_halves`.

### A `Result` of `std::nullopt` had no value

`Result<std::optional<T>>(std::nullopt)` passed its argument to the optional that holds the value, which left it
empty while the status was success. The file system's journal reader returns that for a damaged or recycled entry,
and then read uninitialized memory as the entry's kind. Had that been "end", a reader would have stopped at an old
state. No wrong answer was observed; UBSan reported an invalid `bool`. The value is now constructed in place.
Test: `NulloptIsAValueOfAnOptionalType`.

## Smaller findings

| Finding | Fix |
| --- | --- |
| NBD allowed TLS without `NBD_FLAG_C_FIXED_NEWSTYLE`, and ended the TLS session only after `NBD_CMD_DISC` | Both follow the specification |
| NBD says that a write to a range that is not a hole never lacks space. Every write needs log space | Not fixed; the manual states it |
| etcd 3.6 has another JSON format for errors, which read as "unavailable" | Both are decoded. No 3.5 or 3.6 server was run |
| `credentials create --etcd HOST:PORT` issued a certificate for the name "HOST:PORT" | Refused, as is a chunkserver listed twice |
| `status --timeout 0` reported a healthy cluster as unhealthy; `nbd` ignored a lone `--tls-private-key` | Refused |
| `cleat volumes list` printed its arguments in reverse; a daemon's file given to a client gave only "unknown key" | The error lists the commands, or names the kind of file |
| `bench --seed` did not repeat the due times: the streams drew from one generator in an order that depended on latency | Separate generators for each stream's due times and ranges |
| `inspect --export` into an existing directory wrote files that other users could read | They are private |
| Without a controller leader, the dashboard's first row had no data, and its base color is green | It says "No leader", in red |
| The dashboard's median window depth was 0.57 records, by interpolation; its test accepted NaN as data | Rounded up; NaN is refused |
| The manual gave version 1 for every format, and 2 GiB for a backup | The file system has 2; a restore accepts 1 GiB |
| Six benchmark programs repeated `main`, three scripts their cluster set-up, two packages a wait, and two files the descriptor limit | One copy of each |
| Three unused functions, a timeout around a timeout, CMake tests for directories that exist, and a test that compiled only in a unity build | Removed or fixed |

## Checked and found right

- io_uring: short transfers, `EINTR` and `EAGAIN` are repeated; a multishot poll is armed again after an overflow;
  buffers, names and descriptors live until the last completion; a cancellation precedes any reuse of its
  `user_data`; no sync is queued behind writes that it must cover.
- NBD: option errors, forced TLS, block sizes, error codes, FUA on every command, `FAST_ZERO` with `NO_HOLE`,
  structured replies and block status.
- etcd: 128 operations and 1.5 MiB a transaction; a transaction is never sent twice by libcurl; an unknown outcome
  is resolved by its comparisons; safety does not rest on the session's time to live.
- 102 variants of four configuration and workload files, as editors and Windows save them: 74 were accepted, and
  28 refused with the cause. About 70 mistaken command lines gave no crash.
- Every dashboard query returned values from a real Prometheus under load, for all chunkservers and for two.
  **Grafana itself was not available, so the dashboard has still not been imported or rendered.**
- No unused protocol buffer field or Python name. Of 85 pairs of similar code, one was a copy, and
  those not listed above only share their shape.
- At `4437a85`, the TSan and ASan suites reported no race and no other memory error. The access-control test
  lacked one new method in every build, which was added.
- At `30dd2b4`, a clone of a local git URL was built, and its Debian package was installed with `apt-get`. Each ran
  NBD writes and reads across a killed primary, `volume verify`, both examples and verified load; the package did so
  as the user `cleat`, with the checkout deleted. The machine already had the dependencies.
