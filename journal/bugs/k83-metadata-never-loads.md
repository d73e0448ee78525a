# K83: A controller never finished loading the metadata

**Found by** independent tests of operations (model-run).

**Symptom.** Beside an etcd follower with a hung disk, restarted controllers never led. With etcd 3.4.16, a standby that had missed 4 MB of changes
took the leader's key and never served.

**Cause.** The follower answered its probes, and so got every third page; each timeout began the load again. A watch that failed with any error but a
compaction was repeated from the same revision.

**Fix.** A page that a follower leaves unanswered for 1 s is read elsewhere, and that member gets no pages for a minute. Any lasting error of
a watch reloads the copy. A holder of the key that hangs for another reason is replaced (K80).

**Cost.** Such a load takes 1 s longer.

**Tests.** `test_etcd_follower_with_hung_disk`, `test_standby_hangs_as_leader_after_large_watch_response`.
