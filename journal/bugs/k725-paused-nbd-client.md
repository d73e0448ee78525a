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

**Left.** The server receives the same bytes, from the same peer, in each of these pairs of histories. NBD has no field that could tell them apart.

| Must be refused | Must succeed |
| --- | --- |
| Two clients behind one proxy, or on one remote host: the first resumes and overwrites the second | One client with two connections, of which the first was idle |
| A client that was paused before its first write resumes | A standby that connected early takes over |
| A paused client reconnects and repeats a write | A client is restarted to take over again |

**Cost.** A writable connection's handshake starts a thread, which for a local TCP peer searches `/proc`. An idle program that another has overwritten must reconnect.
No client can connect while no controller answers.

**Tests.** `test_resumed_nbd_peer_overwrites_successor`, whose variant `shared-proxy` is expected to fail, `test_earlier_client_never_overwrites_a_later_one`, `test_forked_jobs_overwrite_each_other` and
`test_nbd_exports_old_size_without_controller`.
