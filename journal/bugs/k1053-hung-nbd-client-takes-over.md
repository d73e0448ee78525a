# K1053: an NBD client that read no reply took over (open)

**Found by** an independent test of the fix for [K1032](k1032-void-nbd-takeover.md) (model-run), of which it is a regression.

**Symptom.** A client sent one write, read nothing, and was killed after 7 s. The running client then got `EPERM` for that page until it reconnected. No data was wrong.

**Cause.** The server holds back further replies until the first acknowledgment is read, but for at most 5 s. After that a reset no longer shows which reply was unread, so the takeover counts.
By reading, the same holds over TCP, where the server cannot see what the peer's program has read.

**No fix was built.** Without the timeout, a client that reads only once several replies have arrived would hang. Undoing K1032's fix would lose acknowledged writes again.
A lead: let the timeout apply only while another reply is queued. That covers a client with one request, and needs a wait that does not poll.

**Test.** `test_hung_client_takes_over_without_acknowledgment`, an expected failure.
