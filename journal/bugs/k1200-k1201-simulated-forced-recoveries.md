# K1200, K1201: Two errors of the simulator in forced recoveries

**Found by** the simulator with `--faults clones`. The product was right in both.

## K1200: the monitor of stable records had a limit that was too low

**Symptom.** Seed 7289 of `c318a2ad`: "a replica treats seq 197 as stable, but two members have held only seq 195".

**Cause.** The survivor had copied one layer from a source whose checkpoint was 211. F3 moves its checkpoint to the highest of `image_valid_at`, `copied_seq` and `last_cut_seq`, so that no new record reuses
a `seq` of that layer. The audit of the survivor's drive knew only the first, and gave the monitor 195. The value 197 can only have come from the other two, and it was stable before the loss.

**Fix.** The audit takes all three from the drive. The limit is unchanged for a survivor without a copied layer.

**Not shown.** The seed has another execution on the present code, and passes without this change. It was not replayed on `c318a2ad` with the change.

## K1201: the simulator wiped the last replica of a clone

**Symptom.** Seeds 3673 and 8233: a clone has lost two members, and no forced recovery is offered.

**Cause.** A rolled-back node had become the source of a clone's forced recovery, and the simulator wiped it 6 ms or 1 ms later. The other members were new and empty, so no replica was left.
The simulator excludes the loss of a source, but only the operator of the first volume recorded its sources.

**Fix.** The operator of the clones records them too. Seed 3673 fails without that, and passes with it.
