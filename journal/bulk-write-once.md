# Writing bulk data once

**Choice: bulk records still go through the log.** A design that writes them once is safe in a model, but its disk operations are slower on ext4, and even its ceiling
meets no target. It was not built. Commit b8ce3ef2 has the model, and bcf367c7 removes it.

## Problem

Batches are about a quarter of the database mix's bytes. In a bare model of the store with one preallocated arena, writing them once took the commit p99 at 6,000/s from
1.3-1.8 ms to 0.8-0.95. That model gave a batch no flush, no log entry and no allocation. [store-design.md](store-design.md) has an earlier attempt for pages.

## Design

The image format stays. An aligned bulk payload is written to the free slot of each of its blocks, and synced. Its log entry then lists the slots and checksums. The checkpoint
changes only the table, and punches out the old slots.

The Spin model has one block, three records of any kind in any order, checkpoints and crashes. It has no error in 7,635 states, and an error without any one of these guards:

1. Every earlier record is present. One that arrived later could be checkpointed into the same slot.
2. No record that overlaps it awaits its checkpoint.
3. The slot awaits no punch.
4. The payload is durable before its log entry.
5. A checkpoint that covers it covers no later record that overlaps it.

A record that fails one of the first three goes through the log. On a backup, records of the same chunk arrive on several connections, so the first may fail often.
The model omits voided records, block copies, fragments and overflow files, which all use the free slot or the payload too.

## Measurements

One record of 512 KiB, with bare system calls on ext4 without a journal, on a busy machine. Medians of 150, in three alternating series, in ms:

| Operations | Until the acknowledgment | In all |
| --- | --- | --- |
| Today: a durable log write; later an overwrite in the image, and a flush | 0.47, 0.45, 0.47 | 1.09, 1.08, 1.10 |
| Once: a write into a hole, a sync, a durable log entry; later a punch, and a flush | 1.01, 1.02, 1.04 | 1.53, 1.54, 1.56 |

A throwaway build logged only the first block of each bulk record, which no real design can beat. On an idle disk, the small writes' p99 in the mix was 1.35 ms against 1.20 at 2,000/s,
and 3.3 against 4.2 at 6,000/s, where the target is 1.5 ([method](background-limit.md#variants)).

## What would change the choice

An image with a block map over preallocated space, which needs neither allocations nor punches. The gain would then be up to twice the rate of a bulk writer, at the same commit latency.
