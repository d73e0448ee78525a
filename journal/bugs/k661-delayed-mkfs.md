# K661: a delayed `mkfs` erased a later file system

**Found by** an independent test of late requests (model-run).

**How it showed.** The link of one `mkfs` failed between its check and its open. Another `mkfs` succeeded, and a mount synced a file. When the link returned, the first fenced the mount and erased the file.

**Cause.** The check and the open were two requests, and the open had no condition.

**Fix.** An open can name a volume ID and a writer epoch (`OpenCondition`), which the leader checks before it takes an epoch. `mkfs` always sends the ID, and without `--force` also epoch 0.

**Cost.** `mkfs --force` makes one more query. Controllers of 0.3.0 ignore the condition.

**Tests.** `test_delayed_mkfs_erases_later_file_system`.
