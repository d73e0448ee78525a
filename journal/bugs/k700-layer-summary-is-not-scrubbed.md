# K700: no scrub reads a layer's summary

**Found by** an independent test of snapshots (model-run).

**Symptom.** Eight bytes of a layer's summary were damaged on one replica after another. Scrubs and `volume verify` passed. After a restart, all three replicas were unusable.

**Cause.** The summary had one valid copy, which only a start read.

**Fix.** The slot that the state entry does not name holds a copy, and a start accepts either by the recorded checksum. The disk's scrub ([K703](k703-log-is-not-scrubbed.md)) and each
digest from offset zero verify both, and rewrite a lost one from the other or from memory. Layers of 0.3.0 get their copy at the first scrub.

| Option | Result |
| --- | --- |
| Store the summary anew, in the other slot | Not built: clones would still name the damaged slot |
| Rebuild it from the table pages | Not built: the summary is what tells a hole from a lost page |
| A copy in the other slot (chosen) | No change of the format, and the slot is allocated already |

**Limit.** A merge alternates the slots of its two layers, so each has one copy until the merge ends or a scrub passes.

**Cost.** One more write of at least 4 KiB when a layer is frozen, under the same sync. Two reads for each layer in each scrub.

**Tests.** `LatentDamageTest.*Summaries`, `LayerTest.OneDamagedCopyOfSummaryCostsNoReplica`, `LayerTest.DigestRewritesBothCopiesOfSummary`, `test_scrub_misses_layer_summary`.
`LayerTest.ReplicaIsLostWithLayerOrItsSummary` now damages both copies.
