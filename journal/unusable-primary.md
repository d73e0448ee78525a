# A primary that a client cannot use: move it for the writer, relay for the rest

## Problem

A client that was cut off from its primary alone stalled for the whole 20 s of the fault, while `cleat status` said
healthy. Backups and the controller judge a primary by pings and heartbeats. Those also pass through an MTU black
hole that stops every write. Only the client knows, and it cannot be trusted.

## Options

| Option | Fails when |
| --- | --- |
| Move the primary on any client's report | A reader pushes it to a machine that the writer cannot reach |
| Move it on the writer's report only | A reader that is cut off stalls for good. Any limit on the moves, which a broken writer requires, also stalls an honest writer at its next fault |
| Relay through a backup only | The primary receives no payload from anybody. It sees no write, so it never notices a stall and never gives up |
| Move for the writer, relay otherwise (chosen) | The primary exchanges no payload with anybody, and there is no writer or both moves are spent |

With the relay as the fallback, the limit on moves can be strict and simple: three bits for each chunk, cleared five
minutes after the first is set. The primary moves only to a member whose bit is clear. An exponential backoff was
drafted first. It needed a decay rule, and still broke the stall bound at the fifth honest fault in ten minutes.

The bit is one more level of impairment, so the existing evacuation makes the handover, in its bounded batches, and
a slow disk elsewhere cannot move the primary back.

## What the client measures

The existing stall clock restarts at any answer, so passing reads hide lost writes. The age of each request would
blame the primary for a long queue. The new clock restarts when the *oldest* request is answered. It stops while there
are no requests and survives cancellations, so a reader with 30 ms timeouts also reaches 2 s.

It restarts while the controller says that the chunk serves nobody, and after a route lookup that took over 1 s.
Otherwise every stalled writer of the fleet would move its primaries at the end of a controller outage.

## The relay

A flag in the envelope asks for it. A backup that relayed unasked would keep a client with an old route on the detour,
and a new method would get `kInvalidArgument` from an old backup, which a client takes as final. An old backup ignores
the flag and answers `kNotPrimary`. An old primary does answer `kInvalidArgument` to the forwarded method, so the relay
passes on only the errors that are about the request.

The relay opens its own connections. The one on which the primary probes a follower would have been free, but it stays
closed after a reset for as long as the chunk is idle.

The cost: during a lasting fault, a relayed client stalls for 2 s each minute, when it tries the primary again.

## A full primary

A reported member first ranked below a full one. Three of 100,000 simulator seeds had two reported members and a full third, which stayed
primary and refused writes until the reports expired. A relay reaches a reported member, and nothing helps a full one, so the order is now the reverse.

## Results

In simulated time (`unusable_primary_test.cc`) a request waits under 2.25 s for each server that it tries in vain.
240 false reports in four minutes cause two handovers, and delay no write by 200 ms.

## A writer's own congested link (K480)

`test_writers_exceed_receive_memory[slow]` sometimes saw a new epoch. Six copies at once on two cores reproduced it in 3 of 18 runs, and temporary logs showed the path in the one that was examined:

1. The primary's receive memory is full, so it evicts a slow sender, after telling it of the overload.
2. The client's last such notification is over 1.5 s old, so it takes the closed connection for a failure.
3. One failure discarded all progress of the attempt. The request was 6 s old, so the client reported the primary at once, 0.1 to 1.2 s after its last progress.

| Option | Verdict |
| --- | --- |
| Trust a notification for longer | Covers only this path. TCP's backoff can starve a connection beyond any fixed time |
| Always try a relay before a move | Adds 2 s whenever a primary receives no payload from anybody |
| **After the primary has accepted overdue payloads or signaled overload: three failures, and then a relay before a move** | Chosen. A client that is cut off gets its relay as soon as it would have got a new primary |

The same set-up then passed 18 of 18 runs. The leader now logs the cause of new epochs, since no log had shown this one.
