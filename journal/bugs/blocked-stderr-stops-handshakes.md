# A blocked stderr stopped a chunkserver's handshakes

**Found by** an independent test (model-run) of the fix for [K84](k84-blocked-log-pipe.md).

**Symptom.** After one failed reload of its credential, no new client could connect.

**Cause.** That warning went to stderr directly, under the TLS context's mutex.

**Fix.** In the program it goes through the log's queue. The library has no queue, and still writes directly.

**Cost.** None.

**Test.** The reproduction fails without the fix.
