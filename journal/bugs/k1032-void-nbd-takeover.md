# K1032: an NBD client that had read an acknowledgment did not take over

**Found by** an independent test of the fix for [K725](k725-paused-nbd-client.md) (model-run).

**Symptom.** A successor sent a write and a read over the Unix socket, read the first reply, and was killed. The earlier client then overwrote that write.

**Cause.** A reset shows that some reply was unread, but not which. The server looked for an empty queue only when a request arrived.

**Fix.** During a takeover, nothing is sent after the first acknowledgment until the client has read it. A reset then shows that it has not. After 5 s the takeover counts anyway.

**Cost.** Beside an earlier client, the next replies wait for that read, which the server polls every 0.2 ms.

**Test.** `test_killed_successor_loses_acknowledged_write`.
