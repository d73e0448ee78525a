# K1006: a returning member kept an earlier cut of a snapshot

**Found by** reading the code for the fix of [K1000](k1000-third-member-skips-records.md) (model-run), and shown in a simulator scenario. An independent test of the core (model-run) showed it on real processes.

**How it showed.** A marker became stable on members A and B, and its report did not reach the leader. A checkpointed it and stopped, and B was rolled back in place. B and C merged with the writer as their witness, took a write,
and logged the marker again. The snapshot completed. When A was the primary again, the snapshot lacked that write.

**Cause.** The leader is the witness only of the markers that it has heard of ([K643](k643-marker-without-witness.md)). A's checkpoint had the first cut, and nothing voids a checkpoint.

**Fix.** That of [K1005](k1005-diverged-third-member.md): A's checkpoint passes the fork, so A is rebuilt. Until then A could still be the source of a clone (K1090, which an independent test showed on real processes), so that now requires a member to have started the epoch in which the chunk last reported its markers.

**Tests.** Both of `EarlierCutTest` fail without the fix.
