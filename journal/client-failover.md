# How the client finds a new primary without a retry storm

A dead primary is replaced after about 0.6 s, and the target for the whole stall is 0.8 s. A paused
primary gives no disconnect, and an overloaded one looks the same as a paused one. All times below
are simulated, from `routing_test.cc`, unless they say otherwise.

## Asking is cheap, resending is not

| Option | Problem |
| --- | --- |
| Time out each request after about 100 ms and resend | Under overload it doubles the load, and a 32 MiB write never completes |
| The controller pushes routes | 24,000 subscriptions to rebuild after each controller failover, and a lost push still needs polling |
| Poll routes early, resend only on a new epoch (chosen) | About 50 small calls a second per stalled volume, for the length of a failover |

A chunk is polled after 100 ms without any answer, or at once after a refusal or a disconnect. The
clock is per chunk, not per request: a chunk that answers other requests has the right primary. It
keeps running when a read is cancelled, or a reader with 30 ms timeouts would never poll.

A request goes to the same primary again after 0.5 s, doubling to 4 s, and not while the send queue
is still long. The last three copies stay open, so an answer to an early copy counts.

## A primary that refuses

The controller can name a new primary before that machine knows it. With a backoff per request,
1,000 pending writes at 20 ms intervals would be 50,000 refused writes a second. Instead one refused
request is resent per interval, and each definitive answer releases two more. In the test, 1,000
refused writes cause fewer than 100 resends in a second, and all complete within 50 ms of recovery.

At first the oldest refused request was always the one resent. A primary can refuse a single request for a long
time, as with a read of a damaged block, and that request then starved all the others. Plain rotation is wrong too: a
later write waits at the primary for the oldest, which rotation would reach again after 20 s. So each answer releases
the oldest and one in rotation, and every second probe adds one in rotation.

## A paused controller

Trying the controllers in turn costs one timeout per round while one is paused. A short timeout
fails against a slow leader, and a growing one has reached seconds by the end of an election. So the
client calls the presumed leader, and after 50 ms or one failure calls all controllers, each in its
own retry loop. A paused leader then adds 50 ms, and a new leader is found within 50 ms.

## Windows

Each connection has a window of unanswered payload bytes (32 MiB small, 64 MiB bulk), so neither
end's send queue overflows and drops messages. A request keeps its share across retries. If it had
to queue again, its own dependents, which wait at the primary, could hold the whole window.

## On real processes

`cleat bench --workload t1 --rate 2000 --duration 4s --working-set 64MiB` on tmpfs, with a load
average of about 50 on 32 cores. Longest write stall: 520, 437 and 541 ms with the primary killed, and
535, 471 and 478 ms with it paused. Opening a 40 TiB volume as a writer, which fences 4,096 chunks,
took 118, 132 and 115 ms including process start.
