# K1082: `volume verify` printed offsets in the chunk during an upgrade

**Found by** an independent test of the operator's tools (model-run), with the programs of 0.3.0.

**How it showed.** A primary of 0.3.0 reported damage in chunk 1 at offset 1048576. The runbook says to overwrite that offset of the volume, which hits intact data.

**Cause.** The primary formats each finding, and 0.3.0 counts from the start of the chunk. So do two errors of the present release that end a verification.

**Fix.** All of those name the chunk's ID before the offset, and the command converts such offsets. A finding of 0.3.0 still has no length.

**Test.** `VerifyFindingsTest.OnlyOffsetsInTheChunkAreConverted`. CI has no programs of 0.3.0 for the original test.
The unit test fails if `ConvertToVolumeOffsets` returns its text unchanged, which is what the command printed before. It does not cover the command's call of that function.
