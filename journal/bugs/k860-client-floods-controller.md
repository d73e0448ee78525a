# K860: one volume's credential could occupy a controller

**Found by** a review of each method that a client may call, after K750 (model-run).

**How it showed.** A controller parsed every request of 16 MB, with 5 million empty entries, that a reader sent on 16 connections.

**Cause.** Handlers bounded some fields, but only after the parsing. The queues of 65,536 queries and 16,384 tasks were shared by all credentials, and counted no bytes.
On a chunkserver, a held or relayed request kept a trailer of up to 16 MiB, and a charge also a payload, without counting them (by reading only).

**Fix.** Before it parses or relays a message, a controller charges it to a token bucket of the writer's or reader's credential: 250 messages or 2 MB a second, with a burst of 4 s.
A credential in debt gets a retryable error. A shard refuses a trailer above 1 KiB, and drops a charge's payload.

**Options not taken.** A size limit would refuse the rare large witness report for good. A count of open calls does not bound the parsing, and a client can reset the channel's list of them.

**Left.** One message of 16 MiB is still parsed in one step, once in 8 s for each credential and controller. Refused messages are still received and decrypted.

**Cost.** Handles that share one credential share that rate.

**Test.** `test_reader_floods_controller_with_large_requests`, which fails on 0.3.0. The two changes of the shard have no test.
