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

**Tests.** `test_resumed_nbd_peer_overwrites_successor`, `test_earlier_client_never_overwrites_a_later_one`, `test_forked_jobs_overwrite_each_other` and
`test_nbd_exports_old_size_without_controller`.

## Two clients with one identity

That fix left two clients behind one proxy, or on one remote host. They look like one client with two connections, but common clients do not use theirs that way:
QEMU has one, `nbd-client` and `nbdcopy` open all before they write, and the jobs of fio are busy while the next one connects.

**Fix.** A TCP connection that was its peer's only one at its first write records what newer connections of that peer write. Its next request decides. After 5 s without a request in progress, it is an earlier client,
and never overwrites those ranges. Otherwise all are one client for good. So is a connection that joins such a client, which covers the replacement of a lost one.

**Cost.** A client that adds its second connection later, and leaves its first idle for 5 s just then, gets `EPERM` on the first. The server cannot tell it from two clients, so it refuses. A Unix socket has no such rule.

**Tests.** The variant `shared-proxy`, which was an expected failure, and `test_idle_connection_overwrites_others_of_its_client`.

No simpler rule was found. None of these was built:

| Rule | What it refuses |
| --- | --- |
| Each connection is a client, and the server does not advertise multi-conn | `nbd-client` with several connections, which the kernel then rejects, and fio |
| Clients are ordered by when they connect | A standby that connected early, and a device that was attached before another program filled the volume |
| A connection that opens after its peer's first write is a new client, idle or not | The jobs of fio from another host |
| A process that was excluded stays so | Every program that reconnects to write again |

## Left

The server receives the same bytes, from the same peer and at the same times, in both histories of each row. NBD has no field that could tell them apart, and the second of each is ordinary use.

| Must be refused | Must succeed |
| --- | --- |
| A connects, and is paused before it sends its first write. B connects and writes. A resumes | A connects as a standby. B connects, writes and fails. A takes over |
| A writes and is paused. B writes. A resumes, reconnects and sends its old write | A writes. B writes. A reconnects in order to take over again |
| Behind one proxy: A writes and is paused, B connects and writes, and A resumes within 5 s | The second job of fio connects and writes between two requests of the first |
| Behind one proxy: A has two connections and is paused, and B connects and writes | A client of three connections adds its third, or replaces one that it has given up |

`test_resumed_nbd_client_takes_over` shows the first two, as an expected failure. Only a new writer of the volume, such as a second `cleat nbd`, fences in all cases.
