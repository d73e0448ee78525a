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

**Test.** `test_io_uring_passes_as_write_to_same_file`. Its program now ends if the `write` itself is refused, which the test permits only without root. It also checks that a process without a ring is served.

## A hidden ring

That fix left two untried ways to hide a ring. Both were tried later (model-run).

| Caller | Result on a mount without root |
| --- | --- |
| Unmaps its ring during the call, on Linux 6.1 | The loss: 16 KiB of writes were confirmed, and the position was 8 KiB. Reads were repeated likewise |
| `IORING_SETUP_NO_MMAP` with `O_NONBLOCK` and `O_DIRECT`, on Linux 6.12 | Refused, by the rule for kernels from 6.5 on |
| Both, with and without those flags, on Linux 7.3.0 as root | Correct: that kernel advances the position. The 7.3.11 that did not was not available |

**Fix.** The mount asks the guard whether the thread has an io_uring context. io_uring runs a linked request only in the thread that submitted it, and the context lasts until that thread's requests have ended.
So the answer does not depend on mappings, descriptors or setup flags. The question is an `ioctl` on the thread's directory in `/proc`: the hook needs no map and no translation of PID namespaces, and the kernel never skips a security hook.

**Cost.** With the guard, three system calls replace the thread that read the mappings. Other threads of a process with a ring are now served. A thread that has once used io_uring stays refused after it has closed the ring.

**Left: only without the guard.** The mount then sees the same requests, and the same `/proc`, in these two histories:

| Must be refused | Must succeed |
| --- | --- |
| A `write` returns, and a linked request starts from a ring that only another process has mapped | A process without a ring calls `write` twice with one buffer, as MariaDB may |

Searching the descriptors too would stop this test's program, but not that history, so it was not built.

An independent test of the clients (model-run) checked that by reading. It agreed that the two histories look the same, and proposed to refuse both on Linux 6.1, as from 6.5 on.
That would end the loss, but it refuses ordinary use: MariaDB on the README's local cluster, run without root on Debian 12's kernel. Both tests above require that such a process is served.
The loss takes a program that hides its ring, on a mount whose operator has opted out of the guard. So the refusal was not adopted.

**Test.** `test_hidden_ring_misplaces_linked_transfer`. Its variant `guard` fails without the fix, and `no-guard` is an expected failure.
