# K41: ThreadSanitizer reported a race on a reused descriptor

**Found by** one run of the full tests on a busy machine, in `test_missing_then_emptied_disk_costs_only_its_replicas`.

**Symptom.** `closedir` in `ListFiles` on one disk's thread raced with an earlier `fstat` in `UringFile::GetSize` on another's, on descriptor 82.

**Cause.** The race is not real. The two calls used different files. io_uring had closed the first, which the sanitizer cannot see, and
the sanitizer does not treat `opendir` as creating a descriptor. So the record of the `fstat` outlived its file.

**Wrong guess.** That io_uring's `openat` had to be announced. It is the close that resets the sanitizer's record.

**Fix.** `~UringFile` calls the sanitizer's hook for `close`. Nothing is suppressed: the hook counts as a write to the descriptor.

**Test.** `DiskTest.DescriptorThatIsReusedAfterItsCloseIsNoDataRace` gives the same report under ThreadSanitizer without the hook.
