# K32: a crash during a wipe prevented the next start

**Found by** the project's simulator.

**Symptom.** A data directory was emptied under a running node, which then crashed. The next process refused the directory: it had a file, and no identity.

**Cause.** A node checks for `identity` before and after it creates a file, and removes the file if the second check fails. A crash between the two leaves it.

**Fix.** Nothing is written to such a file, so a start accepts store files of zero bytes. Any other file is still refused, as it may hold data. It costs nothing.

**Test.** `test_crash_during_wipe_prevents_start`.
