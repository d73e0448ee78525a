# K1224: a write on another mount broke no lease

**Found by** an independent test of the clients (model-run).

**Symptom.** `fcntl(F_SETLEASE, F_WRLCK)` succeeded on a reader, also with the guard. The writer then overwrote the file, and the lease stayed.

**Cause.** The kernel grants leases without a request. It calls the hook for locks, but that refused only directories and FIFOs.

**Fix.** The guard refuses `F_SETLEASE` with `EINVAL`, as a file system without leases does. That includes the writer, whose leases would outlast a fence. It refuses `F_SETDELEG` too, which neither tested kernel has.

**Left.** Without the guard, the mount gets no request, as for [a directory's lock](k13-guard-by-default.md), so K15's row has that case.

**Tests.** `test_leases_are_refused`, in a guest, fails without the fix. `test_reader_keeps_exclusive_lease_beside_write` is an expected failure without the guard.

## Delegations of the NFS server

**Found by** reading the first fix, whose hook recognized a lease by its system call.

**Symptom.** In guests with Linux 6.1 and 6.12 and the guard, an NFS 4.2 client got a read delegation for a file of an exported reader. After the writer had replaced its contents, a new `open` still read the old ones.
An exported writer granted delegations too.

**Cause.** A kernel thread takes that lease. By their sources, Linux 6.1 calls the hook for it from `generic_setlease`, but 6.12 uses `kernel_setlease`, which calls none.

**Fix.** The hook treats a kernel thread's call as a lease, so an export on 6.1 works without delegations. Every mount also sets `FUSE_NO_EXPORT_SUPPORT`, which 6.1 ignores, and with which 6.12 refuses the export.
Kernels between the two were not tried. Without the guard, 6.1 still grants delegations, which is in K15's row.

**Cost.** On 6.12, a mount cannot be exported with any NFS version, and gives no file handle for `open_by_handle_at`. The manual never offered either, and the mount does not implement the lookups with which a handle outlives the kernel's cached inode.

**Test.** `test_nfs_client_gets_no_delegation`, in a guest, fails on both kernels without the fix. On 6.1 it reads the old contents. It also checks that a local file system still gets its delegation.
