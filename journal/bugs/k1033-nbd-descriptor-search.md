# K1033: a local TCP client could not connect to `cleat nbd` on a host with many descriptors

**Found by** an independent test of the fix for [K725](k725-paused-nbd-client.md) (model-run), of which it was a regression.

**Symptom.** Beside 1,500 processes with 1,000 descriptors each, every handshake timed out.

**Cause.** The search for the client's process read every descriptor of the older processes first, and had no timeout.

**Fix.** It begins with the highest process ID, and ends after half of the handshake's timeout. The client is then identified by its address.

**Cost.** On such a host, an old process can take 5 s to connect, and is then not told apart from other local clients.

**Test.** `ClientIdentityTest.LocalTcpPeerIsItsProcessUnlessTheSearchTimesOut`. The reproduction is not in the suite, because its descriptors would slow the searches of other tests.
