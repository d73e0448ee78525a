# K930: route polls used up a credential's rate, and starved the witness

**Found by** an independent test of the core (model-run). It is a regression of [K860](k860-client-floods-controller.md)'s fix.

**How it showed.** 200 read-only handles shared the writer's credential. With one member stopped, the primary was restarted, so its merge needed the writer as a witness.
The next write took 6 to 31 s, against 0.1 s with 0.3.0. With 32 handles it took 3 to 6 s.

**Cause.** One token bucket held all messages of a credential. Each stalled handle polls its routes up to 50 times a second, but the writer's report, which alone ends the stall,
reached the leader once in 3 s and was nearly always refused. A close shared that bucket, and so did the reader states of K940.

**Fix.** Each method that handles send by themselves has its own bucket. All other method IDs share one, so that unknown IDs gain nothing.

**Cost.** A hostile credential can make a controller parse six times as much as before.

**Test.** `test_route_polls_starve_witness_report` failed 2 of 2 runs without the fix, and passed 10 of 10 with it.
