# K118: a killed AIO writer tore a page

**Found by** an independent test of the connectors (model-run).

**Symptom.** `SIGKILL` during `io_submit` left a page half new.

**Cause.** The signal ends the pinning of the buffer, and the kernel sends the pinned part. It cannot withdraw a background
request.

**Fix.** A writer's mount first turned `FUSE_ASYNC_DIO` off, so that the kernel withdrew the request. The mount could still read
it between its queueing and its withdrawal, which [K160](k160-killed-pwrite.md) showed and fixed.

That flag caused [K198](k198-io-uring-short-read.md), so it is on again, and the check for K160 covers asynchronous writes.

**Tests.** `test_killed_writer_tears_page`, which is probabilistic.
