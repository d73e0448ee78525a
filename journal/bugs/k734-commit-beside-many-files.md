# K734: commits waited for page writes to many files

**Found by** an independent test of the file library (model-run).

**Symptom.** Beside eight full queues that overwrote pages of 500 files, each commit took 3 s. With 8 files it did not.

**Cause.** The write queue has a reserve of 128 requests for files that have none in flight. Hundreds of files qualified and took all of it, so the log's write waited its turn behind the backlog.
Each completion also made every waiting write scan the whole queue.

**Fix.** A caller that has no other request gets a further reserve. The queue counts each file's requests.

**Cost.** Up to 384 writes or 48 MiB in flight, instead of 256 or 32 MiB.

**Tests.** `FileSystemTest.SerialWritePassesBacklogOfManyFiles` and `test_commit_passes_page_writes_to_many_files`.
