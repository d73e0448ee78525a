# 24,000 clients and one controller

## Problem

The controller had been measured against chunkservers only. `bench/storms.py` adds clients that each have their own
connections, as real ones do. Its first run, with 60 chunkservers and 2,400 clients on 18 overloaded cores, took
34 s to open every handle, and 11 s from the end of a controller outage until the last request resumed. Those times
are mostly the machine's, but they led to four limits that a real fleet would meet.

## Bottlenecks

**Connections.** Every client keeps one to the leader, and a thread accepted 8,192. Closing idle ones was rejected:
after the loss of a rack, thousands of clients would need a handshake before they could ask for a route. The
controller's limit is now 65,536. The test machine allows 20,000 descriptors for each process, so the benchmark puts
its 24,000 handles into 12,000 clients.

**Handshakes in one queue.** After an outage, every stalled client connects to all three controllers. At 600 to
1,600 handshakes a second, 24,000 take 15 to 40 s, and the chunkservers waited in the same queue, although the
clients need nothing but those leases. More threads only divide that time ([tls-cost.md](tls-cost.md)). Now the
preamble says whether the caller is a daemon, and a listener serves the two kinds alternately. The flag is not
authenticated. With strict priority, anyone who set it could starve the clients; with alternation it gets half.

A full queue with a timeout also has no throughput: each connection reaches the front just as its caller gives up.
So one that has waited for three quarters of the timeout is closed before any work is spent on it.

**Route polls.** A stalled handle asks for its route every 20 ms, with one request in progress. The controller
answered all that had arrived in each iteration of its loop. With 12,000 pollers, by estimate, an iteration takes
150 ms, and a takeover or an election needs a dozen of them.

| Option | Outcome |
| --- | --- |
| The controller holds a poll until the route changes | Not built. Clients take 50 ms of silence for a paused leader and call the standbys, so it needs a new protocol |
| Clients back off to an eighth of the time that they have waited | Built, and failed a test: a client found the leader 154 ms after an election, not within 50. Kept only for controllers that do not answer |
| **The controller answers 64 queries in each iteration** | Built. The pollers then throttle themselves, and heartbeats and transactions wait about a millisecond |

The first version sliced only the leader's answers. A controller that is loading metadata gets the same polls, so
its refusals are sliced too.

These changes were made together, and the machine was too busy to time them apart.

## At full size

600 chunkservers and 12,000 clients on an idle 32-core machine, one run: after an outage the last stalled write
completed in 3.5 s, but the last read in 8.0 s, and `cleat status` showed health after 7.5 s. Writers already have their
connections, while a reader may need a new one and `cleat status` always does. So the suspected cause is the clients'
36,000 handshakes with the controllers; that was not confirmed. A restart of all clients took 33 s. Session resumption,
and not calling the standbys when the leader is only busy, are the next things to try.
