# K15: a long `writev` tears a page, and directory locks are local (open)

**Found by** the project's manual.

**Cause.** A FUSE request holds 256 memory pages, and each buffer takes at least one, so the kernel splits the call. FUSE has no lock
operation for directories.

**Why it is open.** A request does not give its call's length or number of buffers, so the first part looks like a complete short write.
Holding it back would delay every such write, and its reply must precede the second part. A larger request needs the sysctl
`fs.fuse.max_pages_limit` and a newer libfuse. The mount never hears of a lock on a directory. None of these was built.

**Test.** `test_vectored_write_tears_page` is expected to fail.
