# K4: a delayed NBD write overwrote its successor's

**Found in** the manual, which listed the case as remaining. An independent test of the connectors (model-run) showed it with dropped packets.

**Symptom.** A client wrote over TCP while its packets were dropped, and was killed or paused. Its successor wrote the same block. The old
kernel then retransmitted, and the old bytes won.

**Cause.** The server [probed](../nbd-hangup.md) a client only if heuristics had made it suspect: a new connection, input that waited for 50 ms, or the
memory limit. A delay in the network triggers none of them. And a paused client passes the probe.

**Fix.** The heuristics are gone.

- Each TCP connection lists the writes of other connections, with the count of bytes that it had been sent by then. It overwrites one only after
  its peer has acknowledged a later byte. A closed socket never does. Replies serve as that byte, so a busy connection rarely needs a probe.
- A connection's first write waits until all others have answered a keepalive, and later writes wait for a writer on another host that has been silent for 2 s.
  After 5 s the silent connection is superseded, and its writes over other connections' are refused.

| Rejected | Reason |
| --- | --- |
| The newer connection wins | The successor's connection may be the older one, and one client's connections overwrite each other all the time |
| Identity by address or process | Two clients may share an address, and fio uses a process for each connection |
| Probing idle connections with the first byte of a reply | No reply may ever complete it, and the client's clean shutdown would end within a reply |
| Dropping the overlapped bytes of the late write | The rest would not be atomic |

A paused client that can be reached is a concurrent writer. Its next write may still be in its own memory, so no server can tell it from a new one.
The same holds for a cut that ends before the successor's wait does.

**Cost.** A first write takes up to 1 s while another TCP connection is open; 41 to 49 ms were measured. Two connections that overwrite one block in turn
had a median of 0.27, 0.32 and 0.31 ms, against 0.17, 0.27 and 0.14 ms at `282ee11` (600 writes of 4 KiB, tmpfs, a busy machine, run alternately). The probe is two
segments of one byte, which Linux acknowledges as soon as they are read. Disjoint writes did not get slower. A writer that is cut off delays the others once, by 5 s.

**Test.** `test_write_behind_a_hidden_hangup_never_overwrites_a_later_one[older connection]` reads the old bytes without the fix.

The first version refused writes of healthy clients: see [K144](k144-nbd-refused-live-client.md).

The setup of `test_unread_write_never_overwrites_a_later_one` expected 32 MiB to exceed TCP's buffers, which may grow to 36 MiB here. With the first write delayed, it did so in three of six runs, against none of eight at `282ee11`. The setup now sends twice as much; the assertions are the same.
