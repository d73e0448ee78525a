# A reader's first call is slow under a volume limit

**Found by** an independent test of the mount (model-run): one `cat` took 51 s.

**Measurement.** At 1 MiB/s, beside two processes that create and delete names, a `cat` after a pause took 10.9 and 6.2 s, and one right after that 0.2 s. The 51 s did not recur.

**Cause.** A reader without an open file does not follow the journal. Its next call reads the missing entries, up to 4 MiB or the snapshot's size, and shares the limit with the writer.

**Decision.** Unchanged. The call must see all synced changes, and the limit covers all of a volume's clients.
