# K1064: a write that lacked space removed its closed writer as a witness

**Found by** an independent test of the core (model-run).

**How it showed.** A write failed with `no space`, and its writer closed. Later one member was down and the primary restarted. The chunk waited for that member.

**Cause.** A close listed each chunk with a write that was sent and incomplete, even if every attempt had been refused.

**Fix.** A close applies the same rule as a report ([K1043](k1043-short-witness-report.md)): a write counts while an attempt has no answer. By reading, that rule missed the attempts of the second call that sends a write to a merge, so such a write now counts until it is complete.

**Test.** `CloseOmitsAChunkWhoseOnlyAttemptWasRefused` fails without the fix.
