# K728: one `O_RDWR` open hung a reader that had no writer

**Found by** independent tests of the mount and of the file library (model-run).

**Symptom.** On a reader of a snapshot, a clone or an import, every call waited without end once one file was open with `O_RDWR`.

**Cause.** F3 compared the stored write-through epoch with the latest writer's, and waited for that writer to declare its mode. A snapshot, a clone and an import have a stored epoch that no writer will update.

**Fix.** The comparison and the wait are deleted. They protected only against a writer of 0.2.0, which the controllers now refuse: every later one stores a zero before it writes behind.
A snapshot and a clone without a writer count as writing through even with a zero. The wait after a failed open or a metadata restore has ended too.

**Left.** An import of a snapshot with a zero looks like a volume whose writer has died while writing behind. An open with `O_RDWR` fails there with `EROFS` after 5 s, and other calls work (K897, `test_reader_of_import_opens_file_for_writing`).
Both volumes have the same bytes and a writer epoch above zero, so only the controller could tell them apart.
Its record has `closed_writer_epoch`. If the routes carried that, a reader could count a volume whose latest writer has closed as writing through. That was not built: it changes the controller, the client and F3 for an error that one writing mount of the import ends.
By reading, that epoch alone would also be unsafe: a mount whose last sync times out closes with unanswered writes that have returned to their callers. A reader would miss them until they arrive, where it now gives `EROFS`.

**Cost.** A writer of 0.2.0 that was open before the controllers' upgrade is not detected.

**Tests.** `MountTest.ReadWriteFileIsReadAfterFenceWithoutWriter`, which replaces the test of that wait, `ReadWriteFileIsReadInCloneOfWriterThatWroteBehind`,
`test_snapshot_mount_hangs_after_read_write_open` and `test_read_write_open_does_not_block_reader_without_writer`.

## K724: `lseek` gave `EROFS` after a partition

The same loop counted a reader's own outage towards its 5 s, so the first sight of write-behind after 30 s failed the call. One poll now counts for at most 0.5 s.
Starting the deadline after the first poll would have left the error for an outage during a later one. The test is `test_waiting_calls_get_erofs_after_reader_partition`.
