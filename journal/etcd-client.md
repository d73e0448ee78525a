# How controllers talk to etcd

## Problem

A failover needs one etcd transaction, so its latency is part of the write stall. The leader's session
renewals must not wait behind large transactions. A paused etcd member must not hold requests until they
time out. The event loop must not block, and Debian has no C++ etcd client.

## Transport

| Option | For | Against |
| --- | --- | --- |
| gRPC C++ | etcd's native protocol | Its own threads and synchronization in an uninstrumented library, under TSan; a copy of etcd's schemas; mapped into every `cleat` process |
| libcurl, HTTP/2 with gRPC framing by hand | Binary payloads | Framing and trailers by hand; all calls share one TCP stream |
| **libcurl, HTTP/1.1 to etcd's JSON gateway** | One connection for each call in flight, so nothing queues; plain JSON | Base64, JSON and a second hop inside etcd |

Only the third was built. It was fast enough, so the others have no figures. Three members with mutual
TLS on the shared disk of a busy 32-core machine, in ms:

| Operation | p50 | p99 |
| --- | --- | --- |
| Transaction with one put | 3.2 | 6.8 |
| 128 puts of 100 B | 9.8 | 14 |
| 128 puts of 11 KB | 137 | 182 |
| Session renewal | 1.3 | 3.8 |
| Session renewal beside a loop of the 1.4 MB transactions | 1.4 | 15 |

At a million keys it was not fast enough, and pages of keys are now read with the second option, each on a
connection of its own ([controller-scale.md](controller-scale.md)).

## Choosing a member

Every member is probed four times a second, and requests go to the one that says it is the leader.
Reads, renewals and watches move when the route changes. A transaction is never repeated.

The first version sent requests to any member that knew a leader. After the leader was killed, the
followers still named it, and forwarded a transaction to it, where it was lost with an unknown outcome.
Now requests are held for up to 1.5 s after a leader fails, until a member reports a higher term.

| Time until a put succeeds (election timeout 500 ms, one to three samples) | First version | Holding requests |
| --- | --- | --- |
| Follower killed or paused | 3 to 6 ms | 4 to 16 ms |
| Leader killed | 1.6 to 1.7 s | 0.6 s |
| Leader paused | 1.6 to 1.7 s | 1.7 to 1.8 s |

The paused case did not improve, because the put was already at the paused member and waited there for
a grace period of 1 s after the route changed. That period is now 250 ms.

## Found by reading the sources

- libcurl repeats a request when a reused connection closes before the first byte of the response. A
  transaction that had been applied would then fail its own comparison and look like a clean conflict.
  `CURLOPT_PREREQFUNCTION` refuses the second attempt, and also tells whether a request was ever sent.
- etcd applies a transaction that crosses its space quota and still returns an error (`quotaApplierV3`),
  so that error means "outcome unknown", not "refused".
- A renewal of an expired lease is no error. The response has a TTL of zero, which JSON omits.
- With `--config-file`, etcd 3.4 leaves the gateway off, although the flag's default is on.
- libcurl trusts the system's certificate directory besides `CURLOPT_CAINFO`, and obeys `https_proxy`.
  Both are turned off.
