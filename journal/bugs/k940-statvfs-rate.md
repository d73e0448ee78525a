# K940: a loop of `statvfs` used up the credential's rate at the controller

**Found by** an independent test of the clients (model-run). A regression of [K860's fix](k860-client-floods-controller.md).

**Symptom.** While an unprivileged user repeated `statvfs` on a mount, a reader with the same credential got `EROFS` for `O_RDWR`, and lost a deleted open file.

**Cause.** Each `statvfs`, and each write that met a full file system, asked the controller for the volume's size. The readers' states share that credential's 250 requests a second.

**Fix.** `SizeRefresher` bounds those requests to 20 a second for each mount or file daemon, after a burst of 20. Beyond that, `statvfs` uses the last size, and allocations share the next request.

**Cost.** Beside such a loop, `statvfs` can lag a resize by about 50 ms, and `ENOSPC` takes up to 50 ms longer.

**A later fix.** A program that held the credential itself could still use up its rate, as with `cleat_get_size`. Since [K930's fix](k930-route-polls-starve-reports.md), reader states have a rate of their own.
Beside 64 and 256 threads that repeated that call, the open succeeded in 7 of 7 runs.

**Tests.** `MountTest.SizeRequestsHaveBoundedRate` and `test_read_write_open_beside_statvfs`.
