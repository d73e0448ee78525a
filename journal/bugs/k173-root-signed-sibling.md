# K173: an upgraded cluster admitted what its root had signed

**Found by** an independent test of upgrades (model-run).

**Symptom.** An earlier release had copied an intermediate and its root to each bundle. The administrator of a cluster that used the root itself wrote this cluster's volume.

**Cause.** [K65's](k65-authority-chain-trusts-siblings.md) fix refused only chains through another intermediate, to keep a move from a root to its intermediate possible.

**Fix.** The order of the file separates the two cases: a certificate that has signed an earlier one is not loaded as a trust anchor. The verification callback is gone.
A cluster whose root has signed some of its own credentials must list the root first.

**Test.** `test_sibling_authority_is_not_trusted`.
