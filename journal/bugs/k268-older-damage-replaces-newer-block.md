# K268: The damage of an older image replaced a newer block

**Found by** a reading of the code (model-run), and shown with two stores in a temporary unit test. It was not seen on real processes.

**Symptom.** A replica had copied a block from a member that was then lost. The next primary had an older version, damaged, and the later write only in its log.
The receiver replaced its intact block by the damage. If that write covered only a part of the block, its replay could not restore the rest.

**Cause.** V3 took any block that differs from the expected checksum for outdated. Under C4 it can be newer.

**Fix.** A copy request carries the receiver's `image_valid_at`. A source with an older image lets its damage replace nothing.
Once the receiver has refused, the source checkpoints that far. A whole overwrite then heals the block. A partial one becomes a fragment,
to which V5 applies.

**Rejected.** Serving the receiver's block: four blocks share one `seq` in the table, so nothing proves that this one is the newer.
Refusing at the receiver alone: a primary that does not serve yet takes no checkpoint, so the refusal would last.

**Test.** `CheckpointRulesTest.DamageOfAnOlderImageReplacesNoBlockOfTheRequester`.
