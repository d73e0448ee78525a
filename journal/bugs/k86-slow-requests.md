# K86: a slow request was repeated and never completed

Also K29 (failovers without a fault), K35 (a lossy primary), K96 and K116 (a shared window), and K26's burst.

**Found by** independent tests of slow links, slow disks and overload (model-run). K26, K29 and K35 came from the project's journal and tests.

**Symptoms.** A request of 32 MiB never completed on a link of 100 Mbit/s, and a client that saturated its link completed nothing. Overload
and a client's pause deposed primaries. Writes to an unavailable chunk blocked healthy chunks, and reads waited behind writes.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The client took a slow request for a lost one, and its copies added to the queue | It asks the server for its open calls (`CallMonitor`), and repeats only what is missing. A request has one copy at a time |
| A server was unusable after 2 s without an answer | After 2 s without progress: TCP's byte counters, or a confirmation that the server holds the call |
| A full queue, and the client's own pause, counted against the primary | The status `kOverloaded`, and a late tick, are discounted |
| A primary gave up its epoch after a read of over 2 s, or while records or probes waited on a busy link | It measures single disk reads, and counts a lane's advancing queue as progress |
| A follower repeated a fetch whose response was queued, and a chunk gave up while other chunks' records held the log | A fetch waits while its connection's queue advances. A busy lane counts as progress for all chunks |
| A frame that waited for a server's receive memory seemed stalled, and on a shared slow link every holder of that memory was evicted | The server notifies the waiting senders. The oldest holders need only advance |
| Reads that had timed out stayed in the primary's queue | The client's question names its oldest call, and the server drops older ones |
| A request held the connection's window from its issue to its result, and the wait for the window restarted the timeout | It holds the window only in transit. Reads have their own. A waiting chunk shares the progress of the connection |

**Wrong guess.** The failovers under overload seemed to come from the client's reports and from the bulk lane. With both fixed, five remained:
probes waited behind fetched records on the repair lane, and the primary concluded that no backup answers.

**Rejected.** Longer timeouts only move the limit, and delay a real failover. Bytes that the kernel has taken are no proof of progress: the host
of a hung server takes them too.

A link that starves single connections is in [K29](k29-starved-bulk-connection.md).

**Cost.** A server keeps a table entry for each open call. Bulk reads use one more connection. A lost message is repeated a round trip later.
A write that a responsive primary never commits is reported after 8 s (24 s for 32 MiB) instead of 2 s. After a long partition, a connection attempt can take 0.5 s longer.

**Tests.** `test_slow_requests.py`, `test_unavailable_chunk_blocks_healthy_chunk`, `test_read_waits_for_incomplete_writes`,
`test_checkpoint_burst_delays_handover`, `test_lossy_primary_is_kept` and `ProgressTest`.
