# Enforcing a volume's IOPS and bandwidth limits

## Problem

A limit belongs to a volume, but no one process sees the volume's traffic. It has up to 4,096 chunks
with primaries on hundreds of machines, one writer and any number of read-only nodes. The traffic is
uneven: half of the writes go to one chunk, and page flushes come in bursts over the others.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
| --- | --- |
| Divide the limit equally among the chunks | At 3,000 IOPS and 4,096 chunks the commit log gets 0.7 writes/s |
| The controller divides it by demand, through heartbeats | A share follows the demand seconds later, and a burst lasts 50 ms. A volume far below its limit would be throttled |
| Each client applies the whole limit | A writer and five readers get six times the limit |
| Primaries queue requests and share a bucket | A queue of 256 requests at 100 IOPS is 2.5 s long. The client refreshes its route after 100 ms and resends after 500 ms, so a throttled volume would load the controller and double its own traffic |
| **Clients queue requests and share a bucket at the primary of chunk 0** | Chosen |

The bucket is not in the controller, which would then be on the I/O path of 24,000 clients.

## Details that matter

- **Charge afterwards.** Tokens fetched in advance are stranded in idle readers, and a request without
  one waits a round trip. A handle instead spends up to 20 ms of the limit on credit, and the answer to
  its charge says when it may reuse that credit. Equal credits give busy handles equal shares.
- **Charge time, not requests.** A charge of 1,000 requests, made at 100,000 IOPS, would block the
  volume for 10 s if the limit has meanwhile fallen to 100. As 10 ms of the old limit it is harmless.
  An unlimited handle charges zero once a second, which is how it learns of a new limit.
- **Each shard also polices the whole limit**, with a 1 s burst, by refusal. A tenant runs the library in
  its own process and can modify it. That tenant gets at most the limit times its number of shards.
  Exact enforcement against it would need the primaries to share the bucket as well; that is not built.
- The first version sent a pending charge from a 1 s timer. A test that an idle volume schedules nothing
  failed, and the next request now sends it.

## Checks

In simulated time, with a writer and two readers at depth 12 over five chunks, the total is within 3% of
1,000 and 2,000 IOPS and within 4% of 2 MiB/s (`volume_limits_test.cc`). That test also loses every
charge, and changes the limit just before all controllers crash.
