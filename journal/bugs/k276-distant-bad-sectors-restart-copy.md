# K276: two distant bad sectors restarted a copy forever

**Found by** an independent test of disk faults (model-run).

**Symptom.** The primary had two unreadable sectors, over 5 s of copying apart, and its only backup lagged. The copy never ended, and the chunk served nothing.

**Cause.** A source passes an unreadable block on only after 10 s of errors without a pause of 5 s. The receiver refused the first block, so each retry began there, and the second sector was always a new error.

**Fix.** Once a replica's read errors have lasted that long, it passes unreadable blocks on at once, until its damage is repaired.

**Cost.** Meanwhile a brief read error of that replica is passed on too. V3 still protects the receiver's good copies, and the source later repairs the rest.

**Test.** `CorruptionTest.SecondBadSectorIsExportedWithoutAnotherTimeout`.
