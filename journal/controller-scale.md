# The controller at 1,000 machines and a million chunks

All figures are from `bench/control_plane.py` or the same set-up by hand: three real controllers, three etcd
3.4 members, and stub chunkservers, in plaintext, on the 32-core development machine while other work kept
its load average between 50 and 110. They are upper bounds, and each is one run.

## Design choices

- **One key per chunk.** Pages of 64 chunks would make volume creation 64 times fewer writes. But a lost
  rack touches one chunk in 30, so nearly every page: by estimate 180 MB of writes instead of 6 MB. With 127
  chunks per transaction and eight in flight, a 40 TiB volume takes 0.4 to 0.6 s anyway.
- **Versions count transactions**, and are stored in the records. Deriving them from etcd's revision was
  rejected: a new replica's `added_version` must be known before its transaction commits, and revisions
  restart after a restore.
- **Unknown outcomes are retried, not handled by callers.** The comparisons make a transaction idempotent, and
  the leader is the only writer, so a conflict after a timeout means that the first attempt committed. Ending
  the term instead is simpler, but would make every node send its whole report after each etcd hiccup.
- **No tombstones for assignments.** A new leader does not know which chunks an earlier one took from a node. It
  sends the chunks with later versions and the expected count; only on a mismatch does the node fetch all.

## Renewal per machine or per chunk

The first estimate for one renewal per chunk was 3 to 4 cores: 80,000 a second at the 40 to 50 µs of a heartbeat.
**That was ten times too high.** A heartbeat's cost is nearly all its wake-up and its packets, and a busy
controller shares those among many messages. So the controller's side was built (2ee9dc9, removed in c6949e5), in
its cheapest form: a 40-byte request, one lookup, no etcd write. 600 stubs, 80,000 chunks, plaintext, three runs:

| Renewal | Leader CPU, and renewals achieved a second | For each renewal | At 80,000 a second |
| --- | --- | --- | --- |
| Per machine | 2.7% in each run | | 2.7% |
| Per chunk, all of a machine's at one instant | 21% for 81,600; 18% for 48,000; 17% for 69,000 | 2.1 to 3.2 µs | 20 to 28% |
| Per chunk, each on its own timer | 14% for 33,000; 22% for 56,000; 16% for 29,000 | 3.4 to 4.7 µs | 30 to 40% |

The stubs shared overloaded cores and mostly fell short of the rate, so the last column is extrapolated, and their
messages came in batches even in the last row. The chunkserver's side was not built. Per-chunk renewal misses the
budget of 10% at 80,000 chunks, and would need over two cores at 1,000,000. Its one advantage is that a stuck shard
would lose only its own leases. Renewal stays per machine.

## Bottlenecks found

**A new leader lost its own session.** With a million chunks, the first failover took 45 s to become healthy,
and a node went 15 s without a renewal. Every node sent its complete report at once, and the leader scanned each
node's 3,000 chunks for its assignment. One loop iteration then took seconds, the etcd session expired, and
the next leader met the same storm. Two changes were made together, so their separate gains are not known:

- The leader asks for complete reports in turn, about 65,000 replicas at a time. Renewals and withdrawals need no
  report.
- It keeps each node's chunk count and highest chunk version, so the usual answer needs no scan.

The longest gap between renewals is now 7.2 s, of which 3 s is the session and about 3 s is building the
indexes. That is inside the 9.5 s lease but not by much.

**Loading from etcd took 46 s.** The suspected cause was that etcd 3.4 walks its index over the whole
requested range for every page. Chunks now have their own key prefix after the volumes, so a standby learns the
volume sizes first and reads ranges of one page each, six at a time. From restarting all controllers to the last
renewal now takes 13 s; the two effects were not measured apart.

## Recovery from an outage at a million chunks

Three controllers start at once against 1,000 stubs and 1,000,000 chunks. The time is until every lease is renewed,
on 14 reserved cores of a machine that was otherwise busy. Runs of one build differ by up to 3 s, so the single runs
below show only large effects.

| Step | Keys loaded | Leases renewed | etcd CPU |
| --- | --- | --- | --- |
| Before | | 12.0 s | 90 s |
| Pages through gRPC, not the JSON gateway (e2ab980) | 4.3 s | 7.0 s | 17 s |
| 16 reads in flight, not 6 (93216ca): **worse** | 4.8, 5.1 s | 11.5, 8.4 s | 21 s |
| 6 reads, spread over the three members (c9169bd) | 2.0 to 2.7 s | 8.2 to 9.2 s | 15 s |
| Chunks counted once for each set of nodes (4ac920e) | 1.9, 2.6 s | 4.3, 5.4 s | 15 s |

Alternating the first build and the last, which also has the huge pages: 10.1, 10.5 and 10.4 s against 5.7, 6.5 and
4.3 s. The keys were loaded after 2.0 to 2.3 s each time; the spread is all in building the state. On an idle
32-core machine, one run of `bench/control_plane.py` took 2.9 s, and 5.0 s until the status was healthy.

- **The gateway** cost etcd 30 µs for each key, and parsing its JSON cost the controller 4 µs. Only pages use gRPC,
  framed by hand over libcurl. Each takes a new connection, so it delays no session renewal.
- **Wrong guess: that etcd was idle between pages.** It used four of 14 cores. Its own traces showed 24 µs for each
  key in "range keys from bolt db" under concurrency, several times the cost of a lone read, which points to a lock.
  More members helped where more reads did not.
- **Building the leader's state** took 6 s in the fourth row, against 2 s in the second. Huge pages had been turned on
  in between, and a quarter of the profile was the kernel clearing them, which is slow in this virtual machine; the
  machine was also busier. Another fifth was nine updates of small ordered maps for each chunk, which are now two hash
  lookups. So the last row overstates that change's own gain.
- **Reviews** after the election touch each chunk five times, and mostly missed the cache. With prefetching (0de3bb2),
  the time from the last renewal to a healthy status fell from 4.8-5.7 s to 3.1-4.0 s.

What remains is about 2 s of reading and 2 s of building, one after the other. Building while reading, on the standbys
too, would overlap them and shorten a failover as much. It needs every deletion and restore to be applied from a watch,
and was not built.

## Creating 4,000 volumes

Each creation changes the next volume ID in the cluster's record, so each took a transaction of its own, one after another. The holder of that lock
now stores up to 64 waiting volumes together. Reserving IDs in advance was rejected, because an ID below the next one without a volume means "deleted".

32 clients with open connections created 80,000 chunks on 600 stubs, in alternating runs at a load average of about 60:

| | Time | Transactions |
| --- | --- | --- |
| Before (e086c5d) | 26.3, 25.2, 26.2 s | 4,204 |
| After | 11.0, 12.9, 14.6 s | 1,069 to 1,193 |

`bench/control_plane.py`, which starts one command for each volume, stayed at 40 s on that machine.

## Real chunkservers

120 chunkservers on 12 racks with TLS and 16,384 chunks, on the same busy machine:

| Event | Result |
| --- | --- |
| Leader killed | Healthy after 3.5 s, no epoch changed |
| One rack paused | 1,368 chunks regranted in 17 transactions; all serving by the third status poll, 0.25 s apart |
| The rack resumed | Healthy after 0.1 s; balancing made 1,944 handovers and then stopped |
| Cold start | 7 s, one grant per chunk, then 408 handovers |
| Four 40 TiB volumes created | 191 of the 16,384 chunks needed a second epoch; see [fleet-pings.md](fleet-pings.md) |
| Idle chunkserver | 2.6% of a core (0.4% with two peers), so mostly pings |
