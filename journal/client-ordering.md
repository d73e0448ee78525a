# What the client puts in `depends_on`, and what it does with a refused write

## Dependencies

The starting design lists every earlier incomplete write that a request overlaps, up to 32. A commit
log that rewrites its last block, with several writes in flight, then has lists as long as its queue
depth, and the 34th write to one range is held for a round trip.

| Option | List length for N writes to one range | Cost per write |
| --- | --- | --- |
| All overlapping incomplete writes | N - 1 | A search of all incomplete writes |
| The latest incomplete writer of each byte (chosen) | 1 | One update of an interval map |

The short list is enough. The primary admits B only after its dependency A has committed, and a
committed record survives every failover. So "B committed" implies "A committed", and a C that
overlaps A only where B does needs to name only B. This also holds when B is acknowledged and A's
acknowledgment is lost: C then names neither, and the request table absorbs A's retry.

## Refusals

The induction fails if B can complete without committing. A primary can refuse a write for good
(too large for its log, a revoked credential), while a delayed copy of the same write is on its way
to a primary that accepts it.

| Option | Result |
| --- | --- |
| Forget the write at once | Its dependents wait at the primary for an ID that never commits. If they are resent without it, the delayed copy can land on top of them |
| Fail the whole handle | Safe, but one expired credential or oversized write ends a database |
| Send a no-op with the same ID | Needs a new message, which the primary may refuse for the same reason |
| Keep it until it is the chunk's oldest write (chosen) | Its dependents are recalled, and resent with `completed_below` above it. Their records then bar the delayed copy |

The chosen option reports a refusal only when the earlier writes to that chunk have completed. That
delay also bounds the number of refused entries.

Two other cases use the same mechanism. A write beyond the known size takes its position at once and
is held while the controller is asked, so only overlapping writes wait for the controller. The first
plan, one queue in front of all chunks, would have let one bad offset stop a volume while the
controllers were down. A write that finds no space recalls its dependents, because they would
otherwise fill the connection's window and block the discard that frees the space.

## A discard behind a write that has no space

A write without space is retried forever, and a discard that overlaps it must follow it. So the one
request that could free space waited for space. Truncating a file that was just being written is enough.

| Option | Result |
| --- | --- |
| Admit the write from the server's reserve | A client can repeat that with one-byte discards until the reserve, which discards need, is gone |
| Send the discard's other bytes first | The discard is no longer atomic, and frees nothing if it covers only the write |
| Let the discard pass, then write what remains | The remainder is up to two writes, so not atomic, and a delayed copy of the whole write can land on the discard |
| Cancel the write like a refused one (chosen) | Needs no new message. Only writes that have already reported "no space" are cancelled |

The cost: `completed_below` is one number, so older writes of that chunk that lack space are cancelled too, even if
they do not overlap the discard. The whole chain of dependents is cancelled at once; one by one, a commit log with
100 queued rewrites would have taken 500 s. The file system cannot lose a write, so it turns this off and waits for
an operator as before. The test also showed that 16,384 stuck writes excluded every discard through the limit on
outstanding requests; discards now have twice that limit. 1,000 simulator seeds with `--faults fill_drive` pass, and six
of them cancel a write.

## One outcome per request ID

A write that times out before it was sent could be issued again on retry. But it would then take a
new position, above writes that were called after it. Instead it fails for good ("busy"), and a
retry returns the same error. A retry therefore needs only the ID, and cannot differ from the original.

## Check

`lossy_network_test.cc` sends 400 overlapping writes per seed through loss, duplication, delays of
up to 2 s, primary changes and random refusals, against a reference primary that tracks each byte's
writer. 100 seeds pass. The first seed detects both an empty `depends_on` and abandoning a write on
timeout.
