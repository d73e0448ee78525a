# K885: a reader's call waits for the journal under a low limit

**Found by** an audit of the manual (model-run). **Open.**

**Cause.** A call must reflect every journal entry that preceded it, and the reader's reads of them count towards the volume's limits. At 1 MiB/s, 14 MB take over 10 s.

| Considered, not built | Obstacle |
| --- | --- |
| Answering before the journal is read | The answer would be outdated |
| Exempting the journal's reads | A chunkserver cannot tell them from other reads, so any client could claim the exemption |

It is no starvation like [K1292](k1292-readers-starve-limited-writer.md): the reader gets the whole limit, and its call took 12.2 s with that fix.

**Test.** `test_reader_call_waits_for_journal_under_limit` is expected to fail. It pauses the reader to make the backlog certain.
