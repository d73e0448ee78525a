# Metrics

## Problem

Operators had `cleat status` and the logs, but no history, alerts or view of load. The data path is tuned
to the microsecond and runs in the simulator, so recording may not lock, allocate or use a real clock.

## Recording

| Option | Verdict |
| --- | --- |
| prometheus-cpp's `Histogram::Observe` | Not tried: its counters are shared between threads, and its registry is outside the simulator's control |
| Relaxed atomics that the HTTP thread reads | Not tried: gauges such as replica lag need a walk over the shard's chunks anyway |
| Plain arrays in each shard, copied out by a message to its thread | Chosen |

The message makes `/healthz` a real test: it fails if any event loop is stuck.

One `Record` takes 1.3 ns and one reading of the clock 29 ns (a loop with a warm cache, three runs, on reserved
cores of a busy machine). A write adds 7 clock readings and up to 8 records over its three replicas, so about
0.2 µs of the roughly 200 µs that it then cost. That is far below the noise of an end-to-end comparison, so none was made.

Buckets are four to a power of two, and the index is a bit scan and a shift. `cleat top` uses all 100.
Prometheus gets 21 of their bounds, so its counts are exact, and a chunkserver has 175 series.

The `follower` stage times one record at a time for each follower. Timing all would need a timestamp for each open
record on each link. The price is a bias: a stall of one second is one sample, not thousands.

There is no label for volumes or chunks: 4,000 volumes on 600 machines would be millions of series.

## HTTP

prometheus-cpp's own server has no health endpoints, so only its serializer is used, with cpp-httplib.
Three of that library's defaults were wrong for a daemon: `SO_REUSEPORT` lets two daemons share a port without
an error, its queue of accepted connections is unbounded, and it reads a request's body before routing. Wrong
guess: that it uses `select` and fails above descriptor 1,023. Debian's build uses `poll`.

A taken default port is a warning, and a taken configured port is an error: two chunkservers on one machine
should both start without configuration.

## Where `cleat top` gets its data

| Option | Cost |
| --- | --- |
| Histograms in every heartbeat | The controller pays for 600 nodes at all times, and `top` is blind when the controllers fail |
| HTTP scrapes | They need the metrics port, which is on loopback by default, and have no volumes |
| An RPC to each chunkserver (chosen) | Nothing while nobody watches |

With 120 local chunkservers, `top` used 0.3 s of CPU to connect and 8 ms for each refresh, in 31 MiB. For 600 that
suggests 1.5 s and 40 ms; only its arithmetic and its layout are tested at 600.

## What trying `cleat status` under failures found

| Failure | It said | Now |
| --- | --- | --- |
| A standby controller or an etcd member is down | Nothing | A warning that names it |
| etcd has no quorum | "not the leader, or etcd is unreachable" | Each controller's obstacle, and each member's error |
| etcd's data is lost | "healthy", with no chunkservers, while it refused them all | Unhealthy, and to restore the backup |
| One of three chunkservers is down | That its replicas would be rebuilt, which needs a third rack | To start it or to add one |
| The metadata has a later format | "not the leader" | The two versions |

A chunkserver that the leader held back also logged a standby's "not the leader", since a timeout reported
only the last attempt. It now lists the last error of each controller.
