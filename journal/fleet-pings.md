# Pings in a fleet

## Problem

An idle chunkserver with 400 replicas used 2.1 to 2.6% of a core, so 600 of them on one machine needed 13 to 16
cores before the first write. And of 16,384 new chunks, 191 had needed a second epoch, for no known reason.

**Wrong guess: that 400 replicas mean hundreds of peers.** Placement's copysets already keep them at about 24,
at any fleet size. An idle chunkserver with one shard has at most 128 sockets.

All figures are from 60 chunkservers with TLS and 8,192 chunks, on 18 shared cores with a load average of 60 to
140.

## Where the time goes

95% was in the control thread: 240 pings sent and 240 received a second, at about 80 µs for each pair. Sending
was a quarter of that, receiving a seventh, and decrypting 5%. Most of the rest was 300 wake-ups a second, each
with cold caches, because every peer pinged at its own time.

| Option | Outcome |
| --- | --- |
| Fewer peers | Not built. It slows a rebuild by the same factor |
| A longer interval | Not built. An echo can be two intervals old, so 150 ms would shrink the margin before a lease lapses from 250 to 150 ms |
| A control thread that sleeps through messages for 20 ms | Not built. It would delay each step of a takeover |
| All nodes ping at the same instants of their own clocks | Not built. It works only where they share a machine, as in the benchmark |
| **All nodes ping at the same instants of the controller's clock** | Built |

Each heartbeat response already carried the controller's clock. A node keeps the estimate with the shortest round
trip. No interval is ever longer than 100 ms, so a wrong estimate costs only the wake-ups.

| Alternating, two runs each | CPU of a chunkserver | Context switches a second |
| --- | --- | --- |
| Unaligned | 2.08%, 2.10% | 298, 314 |
| Aligned | 1.18%, 1.30% | 119, 119 |

The cost: the pings of a fleet come in one burst every 100 ms, 24 small packets for each machine. On separate
machines the estimates differ by up to half a round trip, so the gain there may be smaller. It was not measured.

## The second epochs

Their logs had withdrawals and no released grant. A node treated a peer that it had never heard like any other,
and withdrew after 500 ms. But the two learn of their first common chunk at different times, the first ping waited
for the next tick, and its handshake then queued behind those of the shards. When both backups ran out of time,
the controller deposed a healthy primary.

The first ping is now sent at once, and a peer that a running process gains has 2 s to answer. A later withdrawal
is always safe. The cost is that a chunk whose primary dies before it ever reached a new peer stalls for 2 s.
A process that has just started keeps 500 ms, since its chunks have data and writers.

On 14 reserved cores, 1 of 20,000 and 29 of 12,000 new chunks still needed a second epoch. The 29 had another cause,
within one second of the first volumes: "recovery makes no progress". All 90 chunkservers were making their first
connections at once, by estimate 20 s of handshake CPU, and a recovery gives up after 1 s. That was left: on separate
machines each has cores of its own, and the cost is one more epoch for a chunk that has no data. With 600 on
one idle machine it was 1,286 of 80,000, whose logs were not examined.
