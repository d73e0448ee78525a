# K815: an unaligned write of a page's length was short

**Found by** an independent test of the mount (model-run).

**Symptom.** On Linux 6.1 and 6.12, after `fcntl` had cleared the `O_DIRECT` of `open`, an append of 4,096 bytes at offset 100 returned 3,996.

**Cause.** Such a write goes through the page cache, and the kernel ends a request at each partial page. The mount combined the call's length with the aligned offset of its second request, and refused that as part of a split atomic page.

**Fix.** Only a call's first request decides. The mount remembers the rest of the call for each handle, with the thread and the arguments.

**Cost.** One read of `/proc` for each write through the page cache.

**Not covered.** `/proc` does not show the length of an asynchronous call. By reading, the guard's check can still shorten such an append in the same way.

**Test.** `test_cleared_direct_flag.py`.
