# `fork` starved beside connecting threads

**Found by** an independent test (model-run) of the fix for [K78](k78-fork-beside-handshake.md).

**Symptom.** With 16 threads that kept connecting, no `fork` returned in 20 s.

**Cause.** Their guards overlapped without end, and a pending `fork` cannot exclude new guards, because they nest.

**Fix.** `cleat_connect` first waits for a pending `fork`, so the guards that exist run out.

**Cost.** None.

**Test.** With the fix, the reproduction makes 10 forks in 2 s.
