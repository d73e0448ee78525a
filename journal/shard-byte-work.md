# Payload bytes on an overloaded shard

**Choice: a shard that stays over 45% busy without its connections leaves log encoding, block hashes and the verification of image reads to another thread.**
In the mix at 24,000 writes/s, the commit p99 fell from 2.0 to 1.4 ms and that of reads from 147 to 15. **The target of 1 ms on four cores a server is still missed.**

## Problem

[One shard](shard-path.md) is nearly saturated at that rate. In one profile of 7d598ace on a shared Intel VM, its thread was 83% busy, two network threads 43 and 46%, the third
28%, and the emulated disk's copy thread 40%.

| % of the shard's core | Work | Moved |
| --- | --- | --- |
| 9.8 | Encoding log blocks, of which CRCs are 3.6 | Yes |
| 3.7 | Verifying blocks from an image | Yes |
| 2.1 | Hashes of written blocks | Yes |
| 0.8 | The CRC of a read's response | For whole blocks of an image, it is combined from their CRCs |
| 1.0 | Verifying cached payloads | No |
| 5.7 | mimalloc | No |
| 4.2 | Clock reads | No |
| 2.0 | The `statx` after each durable write | No |

The rest is flat: no other function had more than 1.4%.

## Design

`File::FillAndWrite` and `File::ReadAndInspect` carry the work with the transfer, so the store has one path. A real disk posts it to a network thread and back.
The emulated disk runs it on its copy thread, before the injected latency of a write. So the reference profile omits two hand-offs that a real disk has.

The verification and the response's CRC had to move together, because whichever came first would load the bytes from another core's cache. The same holds for encoding and hashes.
The threshold is meant to keep lighter loads free of hand-offs. It was not tuned.

## Result

`bench/compare.py build --rates 24000 --duration-s 5 --warmup-s 1` on an otherwise idle AMD EPYC VM, in three alternating runs of one build with a trace patch and a switch for `IsOverloaded`.
Both variants deliver the messages of commits first, and combine the response's CRC, which was not timed by itself. Latencies are in ms.

| | Commit p50 | p99 | p99.9 | Small-write p99 | Read p99 | Cores of three servers |
| --- | --- | --- | --- | --- | --- | --- |
| On the shard | 0.55, 0.52, 0.46 | 12.3, 2.04, 1.39 | 95, 8.3, 2.4 | 528, 204, 45 | 319, 147, 16 | 14.7, 14.8, 14.3 |
| **Moved** | 0.50, 0.46, 0.43 | 2.03, 1.41, 1.28 | 4.8, 2.5, 4.2 | 44, 21, 24 | 15.5, 14.5, 1.5 | 14.6, 15.0, 15.1 |

The p99 was lower in each round, but the ranges overlap. [Longer runs](large-commits.md#urgent-frames-first) show a gain for the shard and for reads, but none for commits. The peak rate, the CPU for each write and a real disk were not measured.
A series on the shared VM, at load averages of 77 to 110, was discarded: neither variant held the rate.

## Resident memory

About half of a chunkserver's memory is free pages that mimalloc has not returned. Most of it is there once the prefill ends. The likely cause is that each
network thread has a heap, which expires its pages only while that thread uses it. One run each of 7d598ace, on the shared VM:

| Delay for pages; segments | Writes/s | Resident MiB of each server | Page faults/s of a server |
| --- | --- | --- | --- |
| **10 s; 10 s** | 13,000 | 425 to 481 | Under 700 |
| 10 s; 0.5 s | 8,000 | 430 to 501 | Under 400 |
| 1 s; 1 s | 8,000 | 410 to 488 | Under 700 |
| 25 ms; 0.5 s | 14,000 | 184 to 280 | About 18,000 |

The delays stay, since such faults [raise the tail](roofline.md). One pool of payload buffers for all threads could have both advantages, and was not built.
