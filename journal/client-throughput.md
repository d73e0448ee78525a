# What limited one client

## Problem

One client read 40,000 blocks of 16 KiB a second at depth 64, and four clients read 157,000. So the limit was in the
client process: the library, or the load generator.

A profile settled that. The generator's thread spent over half of its time waiting. The I/O thread took 20 µs a read:

| Part | µs | Needed? |
| --- | --- | --- |
| `recv`, `send` | 3.6 | Yes |
| AES-GCM, copy, CRC32C | 2.9 | Yes |
| `malloc` and `free` | 4 | No |
| Sleeping on and waking locks, mostly the allocator's | 3 | No |
| Bookkeeping and the rest | 6.5 | Partly |

Wrong guess: copies and checksums. They are a seventh. An earlier profile had also used the `cleat` program, which
links mimalloc. An application gets `libcleat.so` under its own allocator, so the suite now measures that, with glibc.

All figures below are from 14 reserved cores of a machine that was otherwise busy, so runs differ by 20% and more.
Memory profile, three shards a server, 512 MiB, 0.6 s a run. The libraries alternated three times on one cluster.

## Small requests

Each row adds one change to the row above.

| Change | Reads/s, depth 64 | Read p50, depth 1, µs | Write p50, depth 1, µs | Writes/s, depth 64 |
| --- | --- | --- | --- | --- |
| Before | 43k, 45k, 50k | 80, 68, 57 | 126, 112, 86 | 44k, 47k, 60k |
| `62b1416`: each buffer is freed by the thread that allocated it; locks spin first | 77k, 82k, 74k | 67, 63, 64 | 105, 112, 111 | 50k, 44k, 46k |
| `e4f46cc`: coroutine frames come from a thread-local free list | 92k, 53k, 106k | 62, 59, 69 | 104, 102, 109 | 51k, 49k, 44k |
| `52aa994`: no timer for a call without a timeout; one allocation for a payload; spin on the loop's lock | 92k, 120k, 79k | 68, 58, 72 | 96, 88, 109 | 54k, 34k, 59k |
| `4bfc19d`: the caller yields while it polls, for up to 2 ms | 83k, 103k, 116k | 62, 54, 47 | 97, 99, 90 | 61k, 47k, 47k |

The first change is clear, and the second likely. The third is within the noise, and was kept because it only removes
work. The fourth is not for throughput: a caller that spins without yielding makes the kernel's flush worker on its CPU
wait for a timer tick, and at the old limit of 0.5 ms a caller slept on every write to a real disk.

Costs: a completion queue keeps up to 128 spent read buffers, a thread up to 1 MiB of frames, and a waiting caller can
spin four times as long.

| Not chosen | Why |
| --- | --- |
| Link mimalloc into the library | It exports `operator new`, so it would replace the application's allocator, or half of it. Not tried |
| Pass completions in one batch per loop iteration | About 0.8 µs a read by the profile, but each completion would wait for the others. Not tried |
| Several I/O threads for one volume | See below |

## Writes did not move

Here the servers limit them: at 40,000 writes/s the I/O thread is idle for a quarter of the time. A write costs it
about 18 µs at that rate: 7 in `send`, which on loopback includes the receiver's TCP input; 3 to fetch the payload
from the caller's core; 2.3 in AES-GCM; and the rest in bookkeeping. Without any bookkeeping, one thread would end
near 80,000 writes/s. So one client cannot reach 100,000.

Dividing a volume's chunks among I/O threads would lift that. But each polling thread costs a core on every database
node, whose mean rate in the target fleet is 300 writes/s, and request IDs, retries, fencing and volume limits would
have to span threads. It was not built. A process that needs more can use one client for each volume.

## Large requests

Reads took about 1.3 ms per MiB up to 8 MiB, and 2.2 ms per MiB at 32 MiB. Page faults and `munmap` were half of all
CPU time of such a read: glibc and mimalloc both map a block of that size anew each time. The earlier answer, huge pages,
could not be used on an event loop ([client-latency.md](client-latency.md)). Now a process keeps four spare blocks for
payloads of 16 MiB and more (`4a1a628`). Each build ran with its own servers:

| p50, ms | Before | After |
| --- | --- | --- |
| 32 MiB read | 85, 72, 74 | 37, 40, 37 |
| 32 MiB write | 161, 90, 185 | 159, 104, 87 |

The "after" column includes the load generator's own read buffers, which had the same fault. The cost is up to 136 MiB
that a process keeps once it has used such payloads, and a 16 MiB payload can occupy twice its size.

Writes gained nothing that is certain. 85% of the CPU time of a large write is on the chunkservers, which each receive
the whole payload before they start on it, and then pass over it several times. One client writes 1 MiB blocks at
830 to 940 MiB/s at depth 8, and reads them at 1,160 to 1,440.

The checksum of a large read is now computed in slices of 128 KiB, so that small requests on the same client do not
wait for all of it. That effect was not measured.

## NBD and the command line

NBD needed no change. With a caller that sleeps on both sides, one run gave 151 µs for a 16 KiB write through either
interface, and 99 µs for a read against the C API's 106. The NBD server saves the hand-off to an I/O thread, which pays
for its socket. Eight connections at depth 8 wrote 39,000 and read 64,000 blocks/s.

Failed: a 1 MiB send buffer for the Unix socket, so that a large reply waits for its reader less often. 1 MiB reads at
depth 1 went from 1.04, 1.17 and 1.14 ms to 1.19, 1.53 and 1.24, and at depth 8 from 1,100 to 1,510 MiB/s down to 940 to
1,210. It was not committed.

Inputs that nobody had tuned to, one run each:

| Input | Time |
| --- | --- |
| `cleat --version` | 30 ms |
| `volume create`, `info`, `verify` of an empty volume, 10 GiB | 58, 48, 52 ms |
| The same at 40 TiB | 312, 103, 266 ms |
| `qemu-img convert` of 512 MiB into new space of one chunk | 2.2 s |
| Write-zeroes of 2 GiB | 33 ms |
| `qemu-img convert` from a nearly empty 10 GiB volume | Stopped after 6 s |

The last was the worst gap: without block status every unwritten byte is read, at about 1 GiB/s.

## Block status

| Source of the answer | Verdict |
| --- | --- |
| The block table, exact to 4 KiB | Each call reads table pages, and QEMU asks for one extent at a time, twice. Alternating blocks would need 5 million round trips for a chunk that can be read in 10 s. Not built |
| Reads that encode holes compactly | The NBD client would still ask for every byte. Not built |
| **The bitmap of table pages that exist, and the log's records** | Chosen. No I/O, and at most 5,120 extents a chunk. A page stays mapped after a discard, so trimmed data is still read |

It is confirmed like a read, since a deposed primary would otherwise call new data a hole. `qemu-img convert` from a volume
with 1 MiB of data now takes 0.02 to 0.03 s at 10 GiB and 0.20 s at 1 TiB (three runs each). The cost is a read reply
header of 28 bytes instead of 16 for clients that negotiate structured replies; that was not timed.
