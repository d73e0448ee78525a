# K26: Readers stalled behind a primary that no relay could use

**Found by** the project's journal and manual.

**Symptom.** A read never ended if the primary's link dropped large packets, or if the only backup that the reader reached was cut off from the controllers or the primary.

**Cause.** A reader's report moved nothing, and a backup was offered as a relay only if the leader heard it.

**Fix.** A backup that the primary hears is offered. A reader's report makes the leader probe the primary from other nodes with 10 KiB in each direction. The primary
moves if that fails, or if a backup reaches only the successor.

That alone took 20 s with 60 chunks: the request for the handovers was itself too large to arrive. So a node whose probe or heartbeat times out also pads one ping
to each peer. TCP holds the later pings behind it, and the backups withdraw as in a partition.

**Rejected.** A handover once the reader has tried every relay would let a reader with a broken link of its own move healthy primaries.

**Cost.** A reported node is probed at most twice a second. With small packets only, the read waits for about 5 s.

**Tests.** `UnusablePrimaryTest.Reader*` and `.PrimaryMovesToTheMemberThatTheReadersOnlyRelayReaches`, `test_primary_passes_only_small_packets`, `test_reader_gets_no_usable_relay`,
`test_small_packets_block_handover_requests`.
