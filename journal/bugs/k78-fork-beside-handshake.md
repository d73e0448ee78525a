# K78: a forked child hung on a lock of OpenSSL

**Found by** an independent test of the C API (model-run).

**Symptom.** A child that was forked while another thread connected never returned from `cleat_connect`.

**Cause.** It inherited one of OpenSSL's global locks in the locked state.

**Fix.** `fork` waits until no thread of the library is in OpenSSL: `cleat_connect`, the iterations and the exit of the thread that makes handshakes, key derivation, and the release of a context.

Guarding every iteration of the I/O threads would be simpler to reason about. It was rejected because several busy threads could delay a `fork` without end. Refusing the child would break servers that fork their workers.

**Cost.** A `fork` may wait for a step of a handshake, or for a `cleat_connect` to read its files.

**Test.** `test_forked_child_hangs_on_new_handles` fails without the fix. With it, 1,627 children ran.
