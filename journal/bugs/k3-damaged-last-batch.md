# K3: a damaged last batch was taken for a torn write

**Found by** the project's manual, which listed it as a limit. An independent test of real processes (model-run) showed it.

**How it showed.** One member was down. The other two were killed just after they had acknowledged a write, and one bit of that
record flipped in one log. That replica and the lagging one merged their logs without the write, and `cleat volume verify` passed.

**Cause.** Only a later batch, or the idle marker, declares a batch durable. Above the last declaration, recovery dropped every
batch that failed a checksum, and the replica then testified that the record had never existed.

**Fix.** Log version 4 lets recovery prove that a block is torn. Sectors are atomic, so a torn block consists of old and new sectors.
If its first sector is old, it has the header of an earlier lap or generation, or none. If it is new, it holds the checksums of the
seven sectors that the write replaces, and one of those still matches. Any other invalid block is damage, and is handled like damage
below a declared position. The writer knows the old checksums from the scan at start-up, which reads the whole ring anyway.
Recovery fills a hole by changing only the first sector of each block, so that a crash during it destroys no evidence.

**Rejected.**

| Option | Why not |
| --- | --- |
| Doubt every invalid tail, and let such a replica vote only with both others | It needs no format change. But an ordinary torn tail beside one dead or wiped member would stop the chunk until an operator acts |
| Find a flipped bit from the checksum's syndrome | It misses a garbled sector |
| A checksum at the end of each sector | The old lap would have to be rewritten before its sectors verify |
| Acknowledge only after a second write has declared the batch | It doubles the latency of a commit |

**Cost.** A block carries 4,044 instead of 4,072 bytes, each logged byte is checksummed once more, and a disk needs 7 MiB of memory
for each GiB of log. Earlier releases refuse the directory. Damage to the header of a stale block just ahead of the head counts as
damage to the store, as an unreadable block there already did.

**What remains.** A sector that returns to its previous contents is a rollback (K2). The last batch that an earlier release wrote
before the upgrade has no sector checksums.

**Tests.** `DamagedTailTest` flips each header bit, garbles each sector, and tears a block in all 255 ways, in the first lap and a later
one. The simulator's `corrupt_drive` no longer spares recent log blocks, and `corrupt_last_batch` plays the case above: with the
mutation `damaged_tail_is_torn`, it loses an acknowledged write. `CrashTest.DroppedBatchNeverReturns` had imitated a tear with a
flipped bit, and now leaves out a sector.
