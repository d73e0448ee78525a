# K672: an import timed out under a limit, or left its volume too large

**Found by** an independent test of backups (model-run).

**How it showed.** Under 1 MiB/s, every import of over 30 MiB timed out. After a truncated export had grown the volume, a valid smaller export was refused.

**Cause.** Each of 32 concurrent writes had 30 s, including its wait for the limit. The import resized before it read an extent, and required the stream's size.

**Fix.** A read or write is repeated after a timeout during which another has succeeded. The volume grows only at the first data beyond its size, or at the stream's end. A larger volume is accepted, and the imported snapshot gets the stream's size.

**Cost.** A stalled transfer can take 60 s to fail. A volume still cannot shrink, so an import that fails after it has written beyond the old size leaves it larger.

**Tests.** `test_import_completes_under_bandwidth_limit`, `test_truncated_import_keeps_volume_size`, `test_snapshot_keeps_its_size_in_larger_volume`.
