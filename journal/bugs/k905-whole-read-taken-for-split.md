# K905: the guard refused a whole read beside another process's `preadv`

**Found by** an independent test of the mount's fixes (model-run). A regression of [K15's fix](k722-killed-unknown-caller.md).

**Symptom.** About 90 of 100 AIO reads of 512 bytes gave `EINVAL` while another process repeated a `preadv` of 80 pages at the same offset. Neither call was split.

**Cause.** The guard matches a request with any thread's call at that offset, because a mount may not know its caller. It took over 64 buffers as proof of a split, although that only makes one possible.

**Fix.** For a call with over 64 buffers, the guard counts their memory pages as `fuse_get_user_pages` does, up to the connection's `max_pages`. That gives the length of the call's first request.
A call that fits is not split, and a request shorter than that length is no part of it.

**Left.** Beside a call that the kernel does split, another thread's request at the same offset is also refused if its length lies between that of the first request and that of the call.
A call that ends early at an invalid buffer is no longer refused for its buffer count, as it never was with at most 64 buffers.

**Cost.** The guard reads up to a request's worth of buffer descriptors for such a call. Not measured.

**Tests.** `test_aio_read_succeeds_beside_vectored_read`. `test_call_with_many_buffers_splits_no_page` now also has buffers that span two memory pages, and one buffer more than a request holds. No test covers the count for `ITER_BVEC`.
