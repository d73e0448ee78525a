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
A recording proxy in front of `cleat nbd` confirmed that for the bytes: with libnbd clients, each connection's were equal in both histories of all four rows.

| Must be refused | Must succeed |
| --- | --- |
| A connects, and is paused before it sends its first write. B connects and writes. A resumes | A connects as a standby. B connects, writes and fails. A takes over |
| A writes and is paused. B writes. A resumes, reconnects and sends its old write | A writes. B writes. A reconnects in order to take over again |
| Behind one proxy: A writes and is paused. B connects and writes. A resumes, after any time | The first job of fio writes and pauses. The second connects and writes. The first continues |
| Behind one proxy: A and the standby B connect. A writes and is paused. B writes. A resumes | One client opens two connections, and writes through the first, the second, and later the first |

`test_resumed_nbd_client_takes_over` shows the first two, and the variant `shared-proxy` the third, as expected failures. Only a new writer of the volume, such as a second `cleat nbd`, fences in all cases.

### Failed attempt: a generation in the export's name

A prototype of the server gave each connection a generation, in the canonical name of `NBD_INFO_NAME`, such as `db.1`. A client that came back with it would have kept its position in the order.
It was tried with QEMU 7.2, and with fio 3.33 and `nbdcopy` on libnbd 1.14, and not kept.

| The generation is | Result |
| --- | --- |
| Optional | No client gave one. After its connection was cut, QEMU asked for `db` again. So did each of the four connections of fio with two jobs. The server learns nothing |
| Required | QEMU, fio and `nbdcopy` all fail to connect |
| Chosen by the operator, for each client | Not built. It protects only those who opt in, and a second `cleat nbd` already does that |

### Why no server can fix it

This was checked against `doc/proto.md` of the NBD project, at commit d4204109.

- No client flag, option or request field identifies a client, or says when a request was issued. The export's name is the only free text that a server could use, and nothing makes a client return the canonical one. The document does not mention reconnection.
- With `NBD_FLAG_CAN_MULTI_CONN`, one client may spread its commands over several connections, and nothing says which belong together. Without it, a client only "SHOULD NOT" do so, and the first two rows have no such client.
- In the transmission phase, a server sends only replies, so it cannot ask whether a client's program runs. It may end a connection only for a violation of the protocol, or to shut down.
- A server may process commands in any order, except for what a flush or the FUA flag requires. So NBD itself permits a write that has no reply yet to take effect after another client's.

A server therefore answers both histories of a row alike: it either accepts the overwrite, or refuses ordinary use.

On its own host, it could also look for a stopped process in `/proc`. That was not built. It would pass the tests, which use `SIGSTOP`, but miss a client that waits for a page or a lock, or whose guest is paused.
Nor would it show whether a write was issued before that pause or after it.
