# K1053: an NBD client that read no reply took over (partly fixed)

**Found by** an independent test of the fix for [K1032](k1032-void-nbd-takeover.md) (model-run), of which it is a regression.

**Symptom.** A client sent one write, read nothing, and was killed after 7 s. The running client then got `EPERM` for that page until it reconnected. No data was wrong.

**Cause.** The server holds back further replies until the first acknowledgment is read, but for at most 5 s. After that a reset no longer shows which reply was unread, so the takeover counts.
The same holds over TCP, where the server cannot see what the peer's program has read.

**Fix.** The timeout applies only while another reply is queued. The poll's interval grows with the wait, up to 10 ms.

**A related hole, by reading.** A client that half-closed its Unix socket before the acknowledgment, read that, and closed between two polls did not take over. A half-close now counts, as `NBD_CMD_DISC` does.

**Left.** In both histories of each row the server sees the same. It counts the takeover, because the other choice overwrites an acknowledged write.

| Need not take over | Must take over |
| --- | --- |
| Two replies are in the Unix socket, and the client dies without reading | It reads the first, and dies before the next poll |
| Over TCP, the client dies with the reply unread, and its kernel sends a reset | It reads the reply, and closes with `SO_LINGER` at 0, or its proxy resets the connection |

Holding the second reply back without a timeout would end the first row, but hang a client that reads only once several replies have arrived.

**Test.** `test_hung_client_takes_over_without_acknowledgment`. Its variants `two-requests` and `tcp` are expected failures.
