# Races in the setups of the reproductions

**Found by** a review of the tests (model-run), after a setup that depended on a background merge had failed a whole run. The machine's load average was 130 to 250.

## Method

The reproductions were read, and most of those of up to 45 s were then run from a copy that sleeps 0.1 to 0.2 s before the first execution of each line of a test.
That reveals a setup with a window of about that length. The strict expected failures, except those in a guest, also ran with polls of 2 ms, which reveals an assertion that relies on the slack of a poll.
Longer tests were only read, and the integration tests were only searched for sleeps and listings.

## Races

| Test | Cause | Evidence | Change |
| --- | --- | --- | --- |
| `test_full_btrfs_backup_blocks_failover[copied-log]` (K221) | 0 to 504 KiB stay free once the reserve is gone. A failover needs about 12 KiB, and gets them unless a larger batch blocks the log | It passed unexpectedly in 5 of 49 runs with sleeps, and in none of 52 without. In the four that logged it, 12 to 32 KiB were free | A file takes the remaining blocks. The bug then showed in 64 of 64 runs with sleeps and a read timeout of 5 s |
| `test_close_of_fenced_writer_hides_unanswered_write` (K875) | The test killed an open after 200 ms, and the open returns 250 ms after its fences | A kill after 350 ms failed the setup | A kernel timer ends the opener after the same 200 ms |
| `test_killed_mount_leaves_partial_punch` (K736) | The kill must precede the last of 4,000 discards, which take about 0.2 s | 1,312 extents remained with a delay of 0.15 s, and none with 0.4 s | A limit of 200 IOPS until the kill. 3,900 then remain after 0.4 s. The window ends when the series of holes is unmapped, after about 2 s |
| `test_concurrent_imports_leave_no_partial_contents`, `test_concurrent_repetitions_leave_volume_readable` (K666) | They counted the controller's log lines after starting the import that adds one | The first line came after 178 ms, and the first test failed with sleeps | They count before the start |
| `test_full_backup_keeps_deleted_snapshot` (K705), `test_refreshed_clone_frees_unused_blocks` (K710) | They listed images and then called `stat`, while a merge may delete one | The first failed 3 of 3 runs with 0.7 s between the calls. The second had the same code | `get_image_mib` skips a deleted image |

No assertion about a bug changed.

## Wrong guesses

| Guess | Result |
| --- | --- |
| A reader can outrun `volume limit` (K885) | The limit applied within 21 ms of the command's exit in 24 of 24 trials, as soon as its burst was spent |
| `cp -a` of a running node's directory can meet a temporary file | The store replaces no file by a rename, except in its migration |
| The newest tests are the likeliest to fail | Twenty of them gave their expected result in 10 of 10 runs |

`test_dependent_writes_block_unrelated_writes` also fails with sleeps, which fall within the 300 ms that it measures. It is unchanged.
