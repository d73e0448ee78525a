# A mount that was ending reported a size of 2 PiB

**Found by** an independent test (model-run) of the fix for K106.

**Symptom.** In 3 of 20 stops, `fstat` or `lseek` of an 8 KiB file succeeded with that size.

**Cause.** The watchdog raises the kernel's size of each open file, so that no read ends at a false end of file. A call that had just found its attributes valid then read that size.

**Fix.** The watchdog expires the attributes first, and raises the sizes 50 ms later. The kernel offers no way to do both at once, so a thread that is preempted for that long between the check and the read can still see the size.

**Cost.** The watchdog exits 50 ms later, and for that long a read at the old end of a file can return 0.

**Test.** The reproduction saw no wrong size in 40 stops with the fix.
