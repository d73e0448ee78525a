# K725: a paused NBD client overwrote its successor, and NBD gave an old size

**Found by** an audit of the manual (model-run), which listed both as limits. An independent test (model-run) showed the first with a paused client and a paused proxy.

**Cause.** All connections were one writer, and the kernel of a paused client still answers [the probes](k4-nbd-delayed-write.md). A handshake used the last known size if no controller answered.

**Fix.** The server identifies a client by its process, from `SO_PEERCRED` or from sock_diag and `/proc`, and otherwise by its address. Clients are ordered by their first writes.
A connection never overwrites what a later client has written. It stays open, because a client that lost it would reconnect and repeat the write. A size that cannot be confirmed is refused.

**Failed attempt.** The first version let any first write take over. A running client then could not overwrite the queued writes of one that was killed, as the outside check and [K69](k69-nbd-half-close.md) do.
A takeover is now void if its client ends before it has read an acknowledgment ([K1032](k1032-void-nbd-takeover.md)).

| Rejected, not built | Why |
| --- | --- |
| Ending the earlier client's connections | QEMU would reconnect, take over and repeat its write. Programs that write disjoint ranges would fail too |
| Each process is a client | The jobs of fio overwrite each other. Forked siblings are therefore one client |
| A connection that is opened after another has written is a new client | So is the reconnection of one of a client's several connections |
| Excluding a client that sends no request for 5 s | A paused client's socket can still hold requests, and a live one sends none while its queue is full |

**Cost.** A writable connection's handshake starts a thread, which for a local TCP peer searches `/proc`. An idle program that another has overwritten must reconnect.
No client can connect while no controller answers.

**Tests.** `test_resumed_nbd_peer_overwrites_successor`, whose variant `shared-proxy` is expected to fail, `test_earlier_client_never_overwrites_a_later_one`, `test_forked_jobs_overwrite_each_other` and
`test_nbd_exports_old_size_without_controller`.

## Two clients with one identity

That fix left two clients behind one proxy, or on one remote host. They look like one client with two connections.

**Failed attempt, undone.** It assumed that a client opens all its connections before it writes, or keeps them busy. A TCP connection that was its peer's only one at its first write,
and had no request for 5 s while a newer one started to write, counted as an earlier client. That passed the variant `shared-proxy`. An independent test (model-run) then found:

| ID | Result |
| --- | --- |
| [K1171](k1171-k1175-idle-nbd-connection-refused.md) | A client that replaced its lost connections got `EPERM` |
| [K1175](k1171-k1175-idle-nbd-connection-refused.md) | So did fio with several jobs that pause |
| K1172, now part of K725 | The paused client still overwrote its successor, in 10 of 10 runs, if the proxy had any other connection at its first write: a standby, or a reader that had since left |

So the rule refused ordinary use, and did not end the wrong answer. No timeout can, as the last two rows under [Left](#left) show. These other rules were not built:

| Rule | What it refuses |
| --- | --- |
| Each connection is a client, and the server does not advertise multi-conn | `nbd-client` with several connections, which the kernel then rejects, and fio |
| Clients are ordered by when they connect | A standby that connected early, and a device that was attached before another program filled the volume |
| A connection that opens after its peer's first write is a new client, idle or not | The jobs of fio from another host |
| A process that was excluded stays so | Every program that reconnects to write again |

## Separate credentials

An independent check (model-run) showed that the argument below does not hold for two clients with their own TLS credentials.

**Fix.** The credential's ID is part of the identity. `test_paused_client_overwrites_successor_with_other_credential` fails without that.

**Cost.** If a client opens a connection with a new credential, its earlier connections get `EPERM` for what that one has written, until they are reopened.

## Left

The server receives the same bytes, from the same peer, with the same credential or none, and at the same times, in both histories of each row. The second of each is ordinary use.
A generation number in the export's name would tell them apart, but only for clients that are changed to give one. That new interface was not built.

| Must be refused | Must succeed |
| --- | --- |
| A connects, and is paused before it sends its first write. B connects and writes. A resumes | A connects as a standby. B connects, writes and fails. A takes over |
| A writes and is paused. B writes. A resumes, reconnects and sends its old write | A writes. B writes. A reconnects in order to take over again |
| Behind one proxy: A writes and is paused. B connects and writes. A resumes, after any time | The first job of fio writes and pauses. The second connects and writes. The first continues |
| Behind one proxy: A and the standby B connect. A writes and is paused. B writes. A resumes | One client opens two connections, and writes through the first, the second, and later the first |

`test_resumed_nbd_client_takes_over` shows the first two, and the variant `shared-proxy` the third, as expected failures. Only a new writer of the volume, such as a second `cleat nbd`, fences in all cases.
