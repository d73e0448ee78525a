# Sharing a link with background transfers (K315)

## Problem

Lanes keep commits out of a copy's TCP stream, but not out of the link's queue, which loss-based TCP fills. On links of 1 Gbit/s with a queue of 20 ms, a drain raised the p90 of
small writes from 1.2 to 17 ms. Only a `copy_rate` below the link's rate avoided that.

## Options

| Option | Verdict |
| --- | --- |
| The receiver adapts `copy_rate` to the round trip of probes | Not built. It covers only copies, and one step of 1 MiB already takes 8 ms on such a link |
| Pace each connection by its smoothed round trip | Not built. A delayed acknowledgment looks like a queue, and would throttle a free link |
| BBR or Vegas for background connections | Not built. Whether a process may select them depends on the host |
| **Limit the send buffer to the measured rate, times twice the shortest round trip plus 250 µs** | Chosen. The kernel enforces it, so it needs no timer. It covers every connection outside the foreground |

The windows of several connections add up to the link's rate times that same delay. A floor of 16 MiB/s for each keeps foreign traffic from starving a copy.

## Measured

Four chunkservers behind `tc` classes of 1 Gbit/s, 200 writes/s of 16 KiB, and a drain of 640 MiB with the default `copy_rate`. One run, on reserved cores of a busy machine, in ms:

| | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Before the drain | 0.7 | 0.8 | 0.9 |
| During its 4.7 s | 1.3 | 1.6 | 1.8 |

The cost on an unlimited loopback, with `cleat bench`, 512 KiB at depth 8, on tmpfs, alternating in one binary, in MiB/s:

| | Without the window | With it |
| --- | --- | --- |
| Writes | 612, 630, 644 | 607, 621, 652 |
| Reads | 2,096, 2,259, 2,310 | 1,998, 2,033, 2,244 |

`link_sharing_test.cc` checks a rebuild and bulk writes in the simulator, on links with one queue. Scans use the same code, and have no test.

## What remains

A window keeps the link busy, so some queue stays: at least 24 KiB for each connection. A p99 under 1 ms on 1 Gbit/s would need pacing below the link's rate.
The load sweep models fair-queueing links and uses no window, so K24 is unchanged.

## K29 returned on a busy machine

`test_overload_causes_failovers` failed in some runs when CPU time was short. Temporary logs showed three faults:

- A probe that waits behind fetches counts as answered while the link is busy and advances. Busy meant 16 KiB in the socket. With a window, the socket was often empty while
  up to 76 MB waited in the process, and the silence reached 927 ms of the allowed 1 s. `TcpChannel::SampleTransfer` now counts both queues.
- A settled chunk stopped polling with such a probe unanswered, so the link's progress was not counted, for up to 868 ms. It now polls while over 4 MiB are queued.
- The controller took the latency of bulk log writes for a slow disk, and moved 12 primaries. Under a bulk load, only log writes over 1 s now count. A limit of 50 ms
  still failed in one run of six. So a slow disk that logs only bulk records is no longer found by comparison with other nodes.
