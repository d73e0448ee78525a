# K663: an export replaced a file that had appeared meanwhile

**Found by** an independent test of backups (model-run).

**How it showed.** Two exports to one name both exited with 0, and the file had only the slower one.

**Cause.** The command checked the name at its start, and called `rename` at its end. `metadata backup` without `--overwrite` did the same.

**Fix.** `PublishFile` renames with `RENAME_NOREPLACE`. Where the file system lacks that flag, it first takes the name with `O_EXCL`. An export to a pipe no longer opens its path with `O_TRUNC`.

**Cost.** The slower export fails at its end. Without the flag, a crash between the two steps leaves an empty file, which an import refuses.

**Tests.** `test_export_replaces_no_file`.
