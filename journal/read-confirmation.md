# Confirming reads with a backup

## Problem

A primary whose clock stops or runs slow believes in a lease that has expired. If it answers a read
from its own replica, it can miss writes that its successor has acknowledged.

## Options

1. **By the primary** (rule D2). While its disk read runs, it asks one backup whether the epoch is still
   current. No answer then depends on a clock.
2. **By the client.** It sends the read to the primary and, at the same time, asks a backup for its sealed
   epoch. It accepts the data if that epoch and replica match those that the primary names, and otherwise
   repeats the read as in option 1. This is as safe, since both answers follow the start of the read and any
   later epoch has sealed one of the two replicas. Built in 85d5a43, removed in f33be7d; it was
   not run in the simulator.
3. **Lease alone**: `read_on_lease_alone`. A clock error becomes a wrong answer; the simulator catches it as
   the mutation `no_read_confirmation`.

## Measurements

16 KiB reads with the presets `t10` and `t10-peak`, in alternating runs of 0.6 to 1 s on 14 reserved cores of a
machine that was otherwise busy. The memory rows have only two runs, with two shards; the reference row has one shard.

| | 1. Primary | 2. Client | 3. Lease alone |
| --- | --- | --- | --- |
| Memory, depth 1, p50, us | 77, 76 | 58, 53 | 51, 58 |
| Reference, depth 1, p50, us | 172, 159, 151 | 154, 153, 181 | not run |
| Memory, one client at depth 64, thousand reads/s | 79, 74 | 58, 62 | 82, 77 |
| Memory, three clients at depth 64 | 203, 163 | 179, 181 | 187, 206 |

With 2 ms of injected network latency, an earlier version took 9.4, 9.1 and 9.4 ms with option 1, and 4.8, 4.8
and 4.7 ms on the lease alone.

Option 2 is as fast as the lease at depth 1, but only a read from memory shows it: a 58 us disk read hides
the primary's round trip. It costs the client, whose one thread limits its peak rate, a second call for each
read, and it needs connections to the backups too. In option 1 the reads of one loop iteration now share one
confirmation for each chunk (cc03726), and the peak is within 4% of the lease's with one client. That
change was not timed by itself.

## Why the lease alone once looked slower

An earlier run had a median of 0.12 ms on the lease alone against 0.09 ms with confirmation. Loops then polled only
while their recent idle times were short, and resuming a halted vCPU takes 50 to 200 us at the median
([light-load-latency.md](light-load-latency.md)). Without confirmations each of the twelve shards saw a third of
the events, so it probably slept more often, and a wake-up cost more than the 20 us saved. Loops now poll for
100 ms after any payload, and the order is as expected. The old version was not traced, so this cause is
inferred.

## Choice

Option 1. Option 3 stays as a switch for clusters whose round trip is much longer than a disk read. Option 2
would give those clusters the same gain safely, and is the design to restore if they matter.

## Confirmations that travel with appends

With two reads for each write, confirmations were over a third of a server's messages. While a peer gets more than 5,000 foreground appends a second,
its confirmations now wait for the next one, for at most 250 µs, and their answers share a packet too. In the database mix at 24,000 writes/s on the
reference profile, in three alternating runs of 2 s on 32 cores, the servers sent 6.5 packets for each write instead of 7.2. The commit p99 was 41, 60 and 344 ms against 51, 85 and 178,
and the median read 1.5 ms against 1.2, so no effect on latency was resolved. Lower rates are unaffected, and so is a machine that spreads its appends over many peers.
