# K703: no scrub reads the log's directories, or the small files

**Found by** an independent test of the store (model-run).

**Symptom.** One bit flipped in the idle logs of two nodes. Scrubs passed. After a restart, both stores refused to open.

**Cause.** A scrub compares logical contents, and a start parses physical structures. The same held for the superblocks, unused log blocks near the head,
request table files, the identity file and the archives.

**Fix.** Twice in each scrub interval, each disk reads all of these, and rewrites what is damaged. The task is local, so it also runs while a member is absent.
For a damaged log block, the needed entries are copied forward and the tail passes it. The block is then overwritten as one of an earlier lap, since recovery also refuses
damage after the head. An append that reaches that block waits for the write.

| Option | Result |
| --- | --- |
| Copy all entries forward in each interval | Not built: it writes without need, reports nothing, and leaves the unused blocks |
| Read, and rewrite only after damage (chosen) | An intact disk gets no write |

An unreadable payload that is not cached cancels the copy, and the scrub is repeated within 50 s. Copy-forward's usual response would take the store out of service.

**Not covered.** Overflow files of records, whose payloads are not in memory. They exist only while their replica cannot checkpoint. A controller's `cluster-summaries`.

**Cost.** Two reads of the log in each interval, in the disk's background class: 2 GiB a week by default.

**Tests.** `LatentDamageTest` damages each of nine structures on one node after another, as corrupt and as unreadable, and then reads the volume, a snapshot and a clone after a
power loss. `LogScrubTest`, `RequestTableFileTest.ScrubReplacesDamagedFile`, `test_scrubs_miss_damaged_log_directory`.
With the scrubs disabled, 14 of its 18 cases fail. The four that pass damage data blocks, or superblocks, which a scrub's state entries cause to be rewritten anyway.
