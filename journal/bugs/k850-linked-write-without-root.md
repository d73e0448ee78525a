# K850: without root, a linked io_uring write passed as a `write` to the same file

**Found by** a test of [K720's fix](k720-io-uring-on-linux-6-1.md) (model-run), on Linux 6.1.

**Symptom.** After `fcntl(O_DIRECT)`, io_uring confirmed a write at the file position and did not advance it. The next write overwrote those bytes.

**Cause.** io_uring starts a linked request when a system call of its thread returns, and `/proc` still shows that call. Only the thread's kernel stack tells the request from the next `write` of a loop, and only root may read it.

**Fix.** Without the stack and without a poll, the mount admits the transfer only if the process has mapped no ring. Any other caller is unknown, and gets `EINVAL`.
From Linux 6.5 on, `IORING_SETUP_NO_MMAP` permits a ring that `/proc` does not show, so such a transfer with `O_DIRECT` is always refused there.

| Rejected, not built | Why |
| --- | --- |
| Refusing every such transfer on Linux 6.1 | MariaDB sets `O_DIRECT` with `fcntl`, also without io_uring |
| Looking for a ring's descriptor | A registered ring needs none |
| Comparing the request with the call's buffer | io_uring may write the same buffer |
| Taking the `FUSE_INTERRUPT` of the earlier request as the sign of pending work | The work can arrive between the reply and the call's return |

**Cost.** Only for mounts without root, and only after `fcntl(O_DIRECT)` or with `O_NONBLOCK` on a kernel that misplaces such io_uring calls. Each transfer reads the caller's mappings in another thread, which was not measured.
A process with a ring is refused even if it uses `pwrite`. So is any process after `fcntl(O_DIRECT)` on a kernel from 6.5 on that sends no poll. `--assume-no-io-uring` admits both.

**Left.** A process could hide its ring by unmapping it during the request. On a kernel that also misplaces reads without `O_DIRECT`, as 7.3 does, so could `IORING_SETUP_NO_MMAP` for a linked read with `O_NONBLOCK`. Neither was tried.

**Test.** `test_io_uring_passes_as_write_to_same_file`. Its program now ends if the `write` itself is refused, which the test permits only without root. It also checks that a process without a ring is served.
