# K203: the connect timeout never doubled

**Found by** reading the code for [K29](k29-starved-bulk-connection.md) (model-run).

**Symptom.** Every attempt ended after 500 ms, so a path with a longer round trip could not connect.

**Cause.** The channel doubled the timeout after `kTimeout`, but the connector reported `kUnavailable`.

**Fix.** It reports `kTimeout`.

**Cost.** After a long partition, a connection can take up to 1 s instead of 0.5 s.

**Test.** `NetworkTest.ConnectTimeoutDoubles` fails without the fix.
