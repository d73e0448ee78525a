# The client's request path, and commits beside bursts

## Problem

In an overloaded database mix, Cleat's own code and the C library took 63% of the samples of the client's I/O threads. The kernel took 23%, and AES-GCM 9%.
A read passed through nine coroutines and a write through five, and each request had a timer. At 24,000 writes/s, commits also became backlog work:
the generator has one completion queue for several volumes, so almost no write was serial.

Runs are of `bench/compare.py`. "Quiet" is an idle 32-core EPYC machine. "Busy" is 12 cores of a machine that was compiling. Runs took only 1 to 5 s,
unless a length is given, so they compare variants and are no headline figures.

## One call object for a request

A request now embeds a `PrimaryCall`, which the response completes inline (a87a1ae9). A write starts a coroutine in the volume only if it lacks space. A read
has one, whose pooled frame is its state, and the C API and NBD add one each. Timeouts share one timer. 02ae54e1 removed the allocations of the backlog: each
push to a `FairQueue` had constructed a `std::deque`.

Memory profile, 16 KiB, busy, one run each. The later builds include the changes to the loop and the shard. The comparison of a87a1ae9 alone failed to
start, so its own gain in time is unknown.

| Measure | e086c5d | With a87a1ae9 | And 02ae54e1 |
| --- | --- | --- | --- |
| Allocations for a write at depth 1; at depth 64, with the generator's | 11.3; 12.6 | 2.1; 5.2 | not run; 1.6 |
| The same for a read | 9.3; 9.9 | 5.0; 6.7 | not run |
| p50 at depth 1, µs: write; read | 126; 81 | 108; 56 | not run |
| Thousands a second at depth 64: writes; reads | 31; 65 | 31; 85 | 30; not run |

Quiet, with medians of three, one client went from 31,000 to 42,000 writes/s, and from 57,000 to 67,000 reads/s. A read still costs its thread about 12 µs:
3.2 in AES-GCM, 3.4 in the kernel and 3.7 in Cleat's code.

| Not built | Why |
| --- | --- |
| Sending on the caller's thread, and receiving on the waiting one | The ring has a single issuer, and tasks belong to one thread. The caller would also pay for the encryption and the send |
| Filling a read's buffer on the I/O thread | The C API promises to touch it only in `cleat_poll` |

## Recognizing a commit log

`LogDetector` makes a write serial if it continues a completed one. Commit p99 in ms in the mix, reference profile, quiet, three alternating runs, without `BurstDetector`:

| Writes/s | Without | With |
| --- | --- | --- |
| 6,000 | 0.88, 0.96, 1.1 | 1.1, 1.7, 2.2 |
| 6,000, an earlier build | 1.2, 1.9, 2.6 | 1.2, 1.3, 4.0 |
| 24,000 | 78, 105, 110 | 5.4, 6.5, 11 |

## Page bursts

A trace of `--workload t16 --interface nbd` on the reference profile had a p99 of 0.94 ms from the gateway's receipt to its reply. Of six slow commits that were
examined, three had waited for a sleeping or delayed thread, one ran beside a bulk write, and two were behind the first 16 pages of a burst, which were foreground work.
The variants rotated every 73 ms in one run of 22 s (busy). Times are in µs, inside the gateway:

| Variant | Commit p99 | p90 of commits during a burst | Page p50 |
| --- | --- | --- | --- |
| 16 foreground pages | 990 | 862 | 2,117 |
| A connection of their own for commits | 833 | 906 | 2,068 |
| One slice of each foreground connection in an iteration | 912 | 1,022 | 2,142 |
| 4 foreground pages | 603 | 582 | 2,636 |
| 2 foreground pages | 546 | 527 | 2,724 |
| In a second run: 16 pages; **`BurstDetector`** (e2b1703b) | 1,223; 1,016 | 1,433; 1,180 | 3,133; 3,618 |

The separate connection was the first guess. It gains little, since the pages are ahead at the backups too. A fixed budget of four gains most, but would put
ordinary pages behind another volume's flood. So `BurstDetector` demotes only pages that arrive at once, only beside commits, and stops for 10 s if one is slow.
It gets half of the gain. The others were switches of one line each, and were not committed.

Elsewhere it shows no gain (quiet; commit p99 in ms as median and range, without and then with it):

| Load | Without | With |
| --- | --- | --- |
| The mix at 6,000/s | 1.7 (1.1 to 2.2) | 1.2 (1.0 to 1.8) |
| The mix at 24,000/s | 6.5 (5.4 to 11) | 11.9 (5.1 to 12) |
| t16 through NBD on a disk, five runs | 1.9 (1.5 to 2.0) | 1.8 (1.5 to 4.3) |

Discards beyond the budget now use the backlog connection, still without a window. Before, up to 8,192 of them could precede a commit. That was not timed.

## Larger batches for the backlog: no gain

Thousands of requests completed each second, medians of three alternating runs:

| Backlog connections | Mix, 40,000/s offered | Mix, 150,000/s offered | Reads at depth 64 (busy) |
| --- | --- | --- | --- |
| **One slice of 63 KiB in each turn** | 20.8 | 24.0 | 85 |
| 4 slices | 22.6 | 22.3 | 94 |
| 16 slices | 21.7 | 22.0 | |
| No backlog lane | 19.9 | 14.5 | 98 |

Longer turns would delay commits, so they stay. e086c5d completed 16,900 writes/s when offered 24,000, and 13,200 when offered 150,000. e2b1703b
completed 28,200, 29,800 and 31,600 when offered 30,000, 36,000 and 110,000 (quiet). Those counts include grouped commits, which overload makes cheaper.

## NBD

The gateway already ran on the client's thread. Now a connection transfers 66 KiB at a time instead of up to 256, replies without data pass queued read data, and
bulk reads have a memory limit of their own, so that they cannot stop a connection's writes. A connection can therefore hold 129 MiB instead of 65. These were not timed apart.

| Load through NBD | Commit p99 from the due time | Target |
| --- | --- | --- |
| t16, reference (busy, one run each) | 1.2, 1.4, 1.7 ms | 0.8 ms |
| t16, disk (quiet) | 1.8 ms | 1.2 ms |
| 4 KiB beside 40 MiB/s to the same chunk, disk (quiet) | 1.7 to 1.9 ms | 1 ms |

All three miss. At 500 commits/s, every thread sleeps between commits, and each late commit also delays the next. At 12 writes/s, the gateway used 0.014 cores.
