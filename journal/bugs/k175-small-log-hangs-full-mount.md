# K175: with a small log, a full cluster hung the mount

**Found by** an independent test of the mount (model-run).

**How it showed.** With logs of 8 to 32 MiB, one `dd` took the disks to 0 free bytes, and `rm` and `sync` then hung.

**Cause.** A disk kept one log's size free, but a mount has up to 32 MiB of accepted writes in front of its journal. The free space was also
sampled every 100 ms, in which a fast disk writes several small logs.

**Fix.** A disk keeps at least 48 MiB, or a sixth of a tiny one, and is sampled again after each sixteenth of a log that reaches the images.

**Cost.** Up to 47 MiB of a disk. None with the default log.

**Test.** `test_small_log_hangs_full_mount`.
