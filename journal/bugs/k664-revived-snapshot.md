# K664: a late creation revived a deleted snapshot with other contents

**Found by** an independent test of late requests (model-run).

**How it showed.** The snapshot came back with its identity and newer contents, so an incremental export applied to a copy that differed. A late copy of an import's guard also locked a finished volume.

**Cause.** That of [K662](k662-late-requests.md). The leader recognized a repetition only while the snapshot was listed.

**Fix.** The tickets of K662. For a repetition at the next leader, a volume's record also keeps the identities of its last 32 deleted snapshots, and the cluster's keeps the creation tokens of 256 deleted volumes. A guard's creation names the writer epoch, which its import then raises.

**Cost.** Up to 256 bytes in a volume's record, and 2 KiB in the cluster's.

**Tests.** `test_late_creation_gives_snapshot_other_contents`, `test_late_guard_blocks_imported_volume`, `LateRequestTest.RepetitionAtTheNextLeaderRevivesNothing`.
