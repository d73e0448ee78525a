# K1224: a write on another mount broke no lease

**Found by** an independent test of the clients (model-run).

**Symptom.** `fcntl(F_SETLEASE, F_WRLCK)` succeeded on a reader, also with the guard. The writer then overwrote the file, and the lease stayed.

**Cause.** The kernel grants leases without a request. It calls the hook for locks, but that refused only directories and FIFOs.

**Fix.** The guard refuses `F_SETLEASE` with `EINVAL`, as a file system without leases does. That includes the writer, whose leases would outlast a fence. It refuses `F_SETDELEG` too, which neither tested kernel has.

**Left.** Without the guard, the mount gets no request, as for [a directory's lock](k13-guard-by-default.md), so K15's row has that case.
The hook recognizes a lease by its system call. By reading, it therefore misses the delegations of the kernel's NFS server. No export of a mount was tried.

**Tests.** `test_leases_are_refused`, in a guest, fails without the fix. `test_reader_keeps_exclusive_lease_beside_write` is an expected failure without the guard.
