# K309: a 32-bit `open` on a reader gives `EOVERFLOW` beside another open (partly fixed)

**Cause.** Passthrough's backing file has 2 PiB, and the kernel opens it with the caller's flags. While one open of an inode has passthrough, every other must name the same backing file.

**Fix.** An open without `O_LARGEFILE` uses no passthrough.

**Left.** That is impossible beside another open. [Each way to let it succeed](../filesystem-strict-mount.md#the-rest-of-k309) gives a false end of file or misplaced appends, so the error stays.

**Test.** `test_reader_refuses_32_bit_open`, whose variant `beside-other-open` is an expected failure.
