# Where the client spends its microseconds

To see the client alone, it was timed against a throwaway server that answers at once, over loopback
with TLS. The 32-core machine was shared with compilers; each table gives its load average.

## Waiting for a completion

A call copies and checksums the data on the caller's thread, and appends to an inbox. The I/O thread
sends it and pushes the completion back. If the caller sleeps, it pays a wake-up, and its slower
resubmission may let the I/O thread sleep too.

16 KiB writes at depth 1, p50 in µs, three alternating runs, load average 11:

| Caller | C API | NBD (Unix socket) |
| --- | --- | --- |
| Sleeps | 80, 62, 64 | 62, 63, 50 |
| Polls | 27, 27, 25 | 38, 31, 33 |

Polling saves about 37 µs, so it is the default. It costs a core while it lasts, so it is limited to
500 µs, to threads whose last wait was shorter than that, and to one thread per four cores.

NBD adds 4 to 11 µs for a polling client, because it runs on the client's event loop and crosses no
thread. fio first measured 92 µs, which looked like 65 µs of overhead against the polling C API. At
least 25 µs of that is the wake-up of a sleeping client; the rest was not traced, but does not appear
with a minimal client. Comparisons must use the same kind of waiting on both sides.

## Sizes

Depth 1, p50 in µs, one run, load average 10 to 16, before the change below:

| Size | C API write | C API read | fio write over NBD | fio read over NBD |
| --- | --- | --- | --- | --- |
| 512 B | 21 | 25 | 77 | 98 |
| 128 KiB | 64 | 92 | 179 | 157 |
| 1 MiB | 524 | 527 | 584 | 527 |
| 32 MiB | 71,000 | 65,000 | 103,000 | 44,000 |

32 MiB costs four times as much per byte as 1 MiB. glibc maps a block of that size anew each time,
which is 8,192 page faults. Asking for huge pages, together with checksumming each 128 KiB as it is
copied (the two were not timed apart), gave this for C API writes at load average 80, in ms:

| | p50 | Slowest of about 100 | Page faults |
| --- | --- | --- | --- |
| Before | 115, 103, 110 | 156, 156, 144 | 8,300 |
| After | 57, 71, 66 | 192, 215, 233 | 600 |

The median improves and the slowest sample is worse. That is acceptable on the caller's own thread.
NBD gained too (p50 109, 112, 115 to 83, 70, 90), but there a slow fault would stall every
connection's small writes, so it does not use huge pages. At 8 MiB there was no gain.

Huge pages were later replaced by spare blocks, and the polling limit was raised to 2 ms:
[client-throughput.md](client-throughput.md).

## Throughput

One I/O thread reached 54,000 to 76,000 writes/s of 16 KiB at load average 15, and 30,000 to 44,000
at load average 80 to 90. A profile gave about 11 µs per write on that thread: 3 in the kernel's
send, 2 in AES-GCM, and most of the rest in per-request bookkeeping. So 100,000 writes/s needs two
clients. That figure was not reached on the busy machine: two clients gave 71,000.
